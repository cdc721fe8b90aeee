# core-17: vsh forgot an unwaited child's status after a million forks

The shell reaps at once and keeps statuses by number, so a later child with the same PID replaced the status.

A fork now passes over the numbers that its shell remembers. The builtin `kill` says "no such process" for a child that has ended, without asking,
since the number may be a stranger's. To keep the PIDs claimed would have made a script that never waits run out of them.

Test: `shell-remembers-a-status-through-a-million-forks`.

**Still open.** A shell that remembers a million unwaited children has nearly all of a node's PIDs, and its further forks reuse them.
