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

**`$!` cannot be a PID of the machine's.** An outsider's `kill` goes to the kernel, which knows only its own processes. A subshell or a `sleep` is managed, and has none. That `kill` fails with `ESRCH`, and never hits a stranger.
The PID that the caller knows takes every signal. `lone-shell-is-known-outside-by-its-callers-pid` asserts that much.

**Still open: `$$`.** The first process does have a real PID, so this is costly and not impossible. An argument that it was impossible did not pass an independent reading. A check for a stale lock file takes a living script for dead.

- `vsh` cannot fail aloud, since it does not make the call, and cannot tell what `echo $$ >file` is for.
- To expand `$$` as the real PID would give the process two names. A child's `getppid`, a signal's sender, the group, the session and `getpid` after `exec` would show the other, unless over 60 places translated. Half a translation only trades one wrong answer for several.
- Not tried, and probably best: let the lone node's tracker give its first process the real PID as its number, so that nothing is translated. `Id::origin` would have to know that one number, and so would the dozen places that take any number below `lowest_pid` for the machine's or for a thread's. `/proc/$$` would then be the relaying process.

Test: `lone-shell-can-be-probed-by-its-pid`.

A user sees: outside a cluster, other programs cannot signal or probe a `vsh` by its `$$`.
