# terminal-15: a program in a PID namespace of its own could not fork

Every fork is given `CLONE_PARENT`, so that no real process has a tracee for its parent, and Linux refuses that to a namespace's first process.

**Found by** an independent review of version 0.2.0 (f0d7619).

Such a process now forks without the flag, and so is the real parent of all its descendants. It makes no real wait, so it is given `SA_NOCLDWAIT`, and the kernel reaps them once the agent has. Calls that name one of the caller's threads are given that thread's ID in the namespace.

Tests: `sandboxed-program-can-fork`, and `sandboxed-shot-runs-and-leaves-no-zombies`, which does not accept a notice instead. It costs other programs nothing. bwrap and podman were not run.

That left the processes with their cluster PIDs, which the container's own `/proc` does not have, so `ps` and `pkill` failed there.

**Mended,** by translating less. Such a process cannot leave its node, and cannot name one outside. So its PIDs, waits and signals are now left to the kernel (`native/calls/pid_namespaces.cc`), each process is the real parent of its children,
and `SA_NOCLDWAIT` has gone. The core still has a process for each, for `vp ps`, Ctrl-C and the job's end, and discards their zombies. Two calls still go to the core, since they would reach the fence:
`kill(0)` from the agent's real group, and the first process's `setsid`.

Tests: `first-process-of-a-namespace-has-pid-1`, `frame-in-a-container-finds-itself-in-proc` and `container-has-its-own-family-of-processes`. The fence follows the tree of processes as well as the group: `container-with-a-session-of-its-own-is-fenced`. Every fork costs one more `readlink`.
