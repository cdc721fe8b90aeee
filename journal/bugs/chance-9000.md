# chance-9000: `native_agent` hung until ctest's limit

**Seen** once at cf83a5f4, in `test_a_program_that_waits_for_a_page_in_a_write_to_a_shells_pipe_holds_up_no_other`. Nothing showed where. That run had begun with SIGINT and SIGQUIT ignored.

**Not reproduced.** Its class passed 120 runs of 120 with those signals ignored, three at a time on three cores of a busy machine. So the signals are not the cause.

**By reading,** the test has one wait with no limit that depends on the stalled mount. `Rig.stall` stopped the mount's server, and waited with `waitid` until all of its threads had stopped.
A thread that the kernel keeps for an inode or a page of that same mount never stops, since the threads that could free it already have. We cannot show that this happened.

**Change.** The rig now waits until each thread has stopped or is kept by the kernel, and gives up after a minute. A thread that is kept answers nothing more, since it stops before it runs again.
A file of tests that is still running after 890 s prints where it is.
