# programs-31: `semctl(GETPID)` gave a real PID, and a thread's signal named the job's user after `setuid`

The first call is now trapped, and its answer translated; a process that has ended is 0. A signal that a process sends to one of its threads now names its present real user.

Test: `semaphore-and-signal-name-the-right-process`. It costs a trap for that one call.

A process's usage now has its page faults, blocks and switches (`wait-counts-a-childs-page-faults`), which adds six numbers to each exit's report. `shmctl` and `msgctl` are trapped when they give a status, and name the job's PIDs (`shared-memory-and-queues-name-the-jobs-pids`).

**Still open.** `tgkill`, `setpriority` and `sched_getaffinity` fail on another process's thread, as `another-processs-thread-can-be-signalled` shows. SIGCHLD gives no times, and `__WNOTHREAD` is ignored.
`pidfd_open` fails once the caller's first thread has ended, and `splice` from a pidfd waits. `O_NOFOLLOW` fails on `/proc/self/maps`.

A user sees: Calls that name a later thread of another process fail with `ESRCH`, and SIGCHLD gives no times.
