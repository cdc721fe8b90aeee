# shell-6: every standalone `vsh` had the same `$$`

Two scripts shared `/tmp/frames.$$`, `kill -0` of a living process said "no such process", and `$PPID` was 1. Every instance was the same incarnation
of node 1, and knew nothing of the machine.

**Found by** an independent review of version 0.2.0 (f0d7619).

The first PID is now derived from the real one, so that it differs for any two real PIDs that differ in their low 20 bits. The builtin `kill` passes a
real PID or group to the kernel, and `$PPID` is the real parent.

Tests: `two-shells-on-a-machine-have-different-pids` and `lone-shell-knows-the-machines-processes`.

**SIGSTOP and SIGKILL: mended.** The process that the caller knows only relays signals to the one that runs the script, and cannot relay these two. So the second looks at the first before each turn, and every 20 ms
once a real program has taken the script's place. It then stops or kills the script alone, and the children go on. To trace the first process would need no look, but nobody could then run `strace` on `vsh`.
Tests: `lone-shell-takes-sigstop-and-sigkill-as-sh-does` and `lone-shell-goes-on-after-sigcont-and-ends-at-sigkill`.

**`$$` and `$!` as PIDs of the machine's: impossible while a standalone `vsh` is a cluster of one node.**

- An outsider's `kill` goes to the kernel, which knows only its own processes. A subshell or a `sleep` is managed, and has no process of the kernel's. So no value of `$!` could work.
- The first process does have one. But a PID must name its origin node, and must never be one that the kernel could give, or it could be taken for a stranger's. The caller's PID is neither.
  To expand `$$` as that PID all the same would give the process two names. A child's `getppid`, a signal's sender, the group, the session and `getpid` after `exec` would show the other, unless over 60 places translated. That would trade one wrong answer for several.
- It cannot fail aloud in `vsh`, which does not make the call, and cannot tell what `echo $$ >file` is for. The outsider's `kill` does fail, with `ESRCH`, and never hits a stranger. On Linux, a shell in a PID namespace is no better off.

The PID that the caller knows takes every signal. `lone-shell-is-known-outside-by-its-callers-pid` asserts that much. A script whose lock file is probed from outside needs a real `sh`.
