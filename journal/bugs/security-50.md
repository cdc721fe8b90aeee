# security-50: the marks of a user's own signals exhausted a daemon

A process or group keeps a mark for each caller that has signalled it, so that a repeat delivers nothing twice. Those were charged to nobody, and
three plain scripts multiplied them. With a share of 64 MiB, 3,000 senders to 10,000 targets took a daemon to 506 MiB, and 3,000 sessions that each
copied their old group's marks took it to 773 MiB. 3,000 moves that each carried their group's marks took one to 1,571 MiB.

**Found by** [an independent attack on the fixes to the shell and the terminal](../readings/shell.md).

Marks beyond 32 are now charged to the job's user. At the limit, a process with that many refuses further signals but SIGKILL, as a full queue does,
and nobody leaves a group with that many. A move's marks count as part of its image until it has landed, so few such moves are under way at once.

Tests: `signals-from-many-senders-to-many-targets-kill-no-node`, `sessions-founded-in-a-much-signalled-group-kill-no-node` and
`moves-in-a-much-signalled-group-kill-no-node`.

It costs 16 bytes for each group, session and signalled process, and slower moves in a group that thousands of processes have signalled.
