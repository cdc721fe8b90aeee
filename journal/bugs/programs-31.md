# programs-31: `semctl(GETPID)` gave a real PID, and a thread's signal named the job's user after `setuid`

The first call is now trapped, and its answer translated; a process that has ended is 0. A signal that a process sends to one of its threads now names its present real user.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `semaphore-and-signal-name-the-right-process`. It costs a trap for that one call.

A process's usage now has its page faults, blocks and switches (`wait-counts-a-childs-page-faults`), which adds six numbers to each exit's report. `shmctl` and `msgctl` are trapped when they give a status, and name the job's PIDs (`shared-memory-and-queues-name-the-jobs-pids`).

`tgkill`, `setpriority`, `sched_getaffinity` and their kin failed on a later thread of another process. That process's agent now makes the call, on any node. The core first says whether the caller may signal it. A call that names only the thread costs two listings of the job, since a thread's ID is unique only in its process. If two processes have that ID the call is refused, and `vp run` says why. Tests: `another-processs-thread-can-be-signalled` and `another-processs-thread-can-be-named-on-any-node`.

At first a SIGTSTP for such a thread could be overtaken by the SIGCONT that followed it, and the process stayed stopped. A signal that would stop the process now goes through the core, and SIGCONT also cancels a stop that is pending for one thread: `sigcont-undoes-a-stop-that-a-thread-has-not-yet-obeyed`.

**Mended:** SIGCHLD has the times from the child's exit report (`sigchld-gives-the-childs-times`).

Five more were mended later.

| Case | Cause | Fix |
|---|---|---|
| `splice-from-a-pidfd-fails-at-once` | A pidfd is a pipe | `splice` and `tee` are always trapped, which costs a stop each |
| `signalfd-gives-the-childs-times` | A signalfd passes on only the value of a queued signal | The times are the value, and the status has moved into `si_errno` |
| `sigchld-leaves-out-the-times-of-a-grandchild` | An exit's report had only the sum | It has the children's part too |
| `wait-with-wnothread-leaves-another-threads-child`, `wait-with-wnothread-takes-an-ended-threads-child` | The core did not know which thread had forked | A child's entry names it. The first living thread has the children of those that have ended |
| `own-maps-can-be-opened-with-o-nofollow` | The file was a link | A caller that is in such an open gets a copy. Each look at a process's linked file now reads the caller's call from `/proc`. [programs-3101](programs-3101.md) remains |

**Stated limits.** Calls that name another job's later thread fail, with an error. `pidfd_open` fails once the caller's first thread has ended.
