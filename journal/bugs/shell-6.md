# shell-6: every standalone `vsh` had the same `$$`

Two scripts shared `/tmp/frames.$$`, `kill -0` of a living process said "no such process", and `$PPID` was 1. Every instance was the same incarnation
of node 1, and knew nothing of the machine.

**Found by** an independent review of version 0.2.0 (f0d7619).

The first PID is now derived from the real one, so that it differs for any two real PIDs that differ in their low 20 bits. The builtin `kill` passes a
real PID or group to the kernel, and `$PPID` is the real parent.

Tests: `two-shells-on-a-machine-have-different-pids` and `lone-shell-knows-the-machines-processes`.

**Still open.** `$$` of a standalone `vsh` is no real PID, so a process outside that shell cannot signal or probe it.

To expand `$$` as the real PID was rejected. A child's `getppid`, a signal's sender and `getpid` after `exec` would all differ from it, unless every PID that a real program sees were translated.

Test: `lone-shell-can-be-probed-by-its-pid`.
The process that the caller knows only relays signals to the one that runs the script, and cannot relay SIGSTOP or SIGKILL. No fix for that was built: `lone-shell-takes-sigstop-and-sigkill-as-sh-does`.

A user sees: outside a cluster, other programs cannot signal or probe a `vsh` by its `$$`. SIGSTOP for the PID that its caller knows does not stop the script, and SIGKILL for that PID ends its children too.
