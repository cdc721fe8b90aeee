# programs-1: an exit or exec during another thread's fork made the agent kill a stranger, kill itself, or invent a process

A program exited while another of its threads forked. A process outside the job got SIGKILL, or all the job's programs on the node did, or processes that did not exist were listed.

**Found by** an independent review of version 0.2.0 (f0d7619).

The new child's real ID was read with `PTRACE_GETEVENTMSG` long after the stop, and unchecked. For a thread that had been killed meanwhile, that gives 0 or the exit status.

The tracer now reads the ID as it collects the stop, and then checks that the thread is still at that stop. If it is not, the stop is dropped, and the child is dismissed as a stranger. A child that the core refuses is killed by the tracer, which knows whether it has been reaped.
A sibling was found by reading: a report may wait behind a slow read of memory, while the thread's ID passes to a new program by exec, or to a stranger once it is reaped. A `Tracee` now learns of both at once, and makes no request with such an ID; nor is a reaped program killed. `tests/agent/tracee_test.cc` tests that.

Tests: `exit-status-is-not-taken-for-a-pid`, `exit-during-a-fork-harms-no-other-process`, `job-ends-after-an-exit-during-a-fork`. It costs one more ptrace call for each clone.
