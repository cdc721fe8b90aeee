# programs-31: `semctl(GETPID)` gave a real PID, and a thread's signal named the job's user after `setuid`

The first call is now trapped, and its answer translated; a process that has ended is 0. A signal that a process sends to one of its threads now names its present real user.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `semaphore-and-signal-name-the-right-process`. It costs a trap for that one call.

A process's usage now has its page faults, blocks and switches (`wait-counts-a-childs-page-faults`), which adds six numbers to each exit's report. `shmctl` and `msgctl` are trapped when they give a status, and name the job's PIDs (`shared-memory-and-queues-name-the-jobs-pids`).

`tgkill`, `setpriority`, `sched_getaffinity` and their kin failed on a later thread of another process. That process's agent now makes the call, on any node. The core first says whether the caller may signal it. A call that names only the thread costs two listings of the job, since a thread's ID is unique only in its process. If two processes have that ID the call is refused, and `vp run` says why. Tests: `another-processs-thread-can-be-signalled` and `another-processs-thread-can-be-named-on-any-node`.

At first a SIGTSTP for such a thread could be overtaken by the SIGCONT that followed it, and the process stayed stopped. A signal that would stop the process now goes through the core, and SIGCONT also cancels a stop that is pending for one thread: `sigcont-undoes-a-stop-that-a-thread-has-not-yet-obeyed`.

**Mended:** SIGCHLD has the times from the child's exit report (`sigchld-gives-the-childs-times`).

**Stated limits,** in [native.md](../../docs/native.md#what-is-different). Those times include the children that it waited for, and a signalfd does not give them. Calls that name another job's later thread fail, with an error.
`__WNOTHREAD` is ignored, `pidfd_open` fails once the caller's first thread has ended, `splice` from a pidfd waits, and `O_NOFOLLOW` fails on `/proc/self/maps`.

**Open.** `splice` from a pidfd hangs, SIGCHLD's times include grandchildren's and are missing from a signalfd, `__WNOTHREAD` is ignored, and `O_NOFOLLOW` fails on `/proc/self/maps`.
The cases `splice-from-a-pidfd-fails-at-once`, `signalfd-gives-the-childs-times`, `sigchld-leaves-out-the-times-of-a-grandchild`, `wait-with-wnothread-leaves-another-threads-child` and `own-maps-can-be-opened-with-o-nofollow` ask for the right result, and are expected to fail.
