# programs-31: `semctl(GETPID)` gave a real PID, and a thread's signal named the job's user after `setuid`

The first call is now trapped, and its answer translated; a process that has ended is 0. A signal that a process sends to one of its threads now names its present real user.

Test: `semaphore-and-signal-name-the-right-process`. It costs a trap for that one call.

**Still open.** These smaller differences were seen, and stay. `wait4` gives no page faults or switches, and SIGCHLD no times. `shmctl` and `msgctl` give real PIDs. `tgkill`, `setpriority` and `sched_getaffinity` fail on another process's thread. `__WNOTHREAD` is ignored.
`pidfd_open` fails once the caller's first thread has ended, and `splice` from a pidfd waits. `O_NOFOLLOW` fails on `/proc/self/maps`. `wait-counts-a-childs-page-faults` shows the first of all these.

A user sees: `wait4` counts no page faults or switches, `shmctl` and `msgctl` give real PIDs, and calls that name another process's thread fail.
