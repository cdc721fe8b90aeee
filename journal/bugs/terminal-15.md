# terminal-15: a program in a PID namespace of its own could not fork

Every fork is given `CLONE_PARENT`, so that no real process has a tracee for its parent, and Linux refuses that to a namespace's first process.

**Found by** an independent review of version 0.2.0 (f0d7619).

Such a process now forks without the flag, and so is the real parent of all its descendants. It makes no real wait, so it is given `SA_NOCLDWAIT`, and the kernel reaps them once the agent has. Calls that name one of the caller's threads are given that thread's ID in the namespace.

Tests: `sandboxed-program-can-fork`, and `sandboxed-shot-runs-and-leaves-no-zombies`, which does not accept a notice instead. It costs other programs nothing. bwrap and podman were not run.

**Still open.** The namespace is not imitated: `getpid` gives the cluster PID and not 1, the first process adopts no orphans, and it gets an extra SIGCHLD for each descendant's end. `first-process-of-a-namespace-has-pid-1` shows it.

A user sees: The first process of a PID namespace that a job has made does not have PID 1, and adopts no orphans.
