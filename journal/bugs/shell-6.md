# shell-6: every standalone `vsh` had the same `$$`

Two scripts shared `/tmp/frames.$$`, `kill -0` of a living process said "no such process", and `$PPID` was 1. Every instance was the same incarnation
of node 1, and knew nothing of the machine.

**Found by** an independent review of version 0.2.0 (f0d7619).

Children's PIDs are now derived from the real one, so that they differ for any two real PIDs that differ in their low 20 bits. The builtin `kill` passes a
real PID or group to the kernel, and `$PPID` is the real parent.

Tests: `two-shells-on-a-machine-have-different-pids` and `lone-shell-knows-the-machines-processes`.

**SIGSTOP and SIGKILL: mended.** The process that the caller knows only relays signals to the one that runs the script, and cannot relay these two. So the second looks at the first before each turn [and command](chance-4600.md), and every 20 ms
once a real program has taken the script's place. It then stops or kills the script alone, and the children go on. To trace the first process would need no look, but nobody could then run `strace` on `vsh`.
Tests: `lone-shell-takes-sigstop-and-sigkill-as-sh-does` and `lone-shell-goes-on-after-sigcont-and-ends-at-sigkill`.

**`$!` cannot be a PID of the machine's.** An outsider's `kill` goes to the kernel, which knows only its own processes. A subshell or a `sleep` is managed, and has none. That `kill` fails with `ESRCH`, and never hits a stranger.
The PID that the caller knows takes every signal. `lone-shell-is-known-outside-by-its-callers-pid` asserts that much.

**`$$`: mended.** A check for a stale lock file took a living script for dead. The first process now has the real PID as its only number (`borrowed_pid`), so nothing is translated.
`Id::origin` knows that number, and so does `is_cluster_pid`, which replaced a dozen comparisons with `lowest_pid`.

- To expand only `$$` as the real PID would have given the process two names. A child's `getppid`, a signal's sender, the group, the session and `getpid` after `exec` would show the other, unless over 60 places translated.
- `vsh` could not fail aloud, since it cannot tell what `echo $$ >file` is for.
- The number is one variable for the whole process. As an option of the kernel it would have had to reach some 50 callers of `Id::origin`, the file server and the tracer.
- `/proc/$$` is the relaying process, so `ps -p $$` works. It holds no descriptor. At first it stood in an empty folder, so that no path through it could lead to the wrong file, but `readlink /proc/$$/cwd` then named that folder. It now follows each `cd`.

Tests: `lone-shell-can-be-probed-by-its-pid` and `lone-shell-has-one-pid-inside-and-out`.
