# security-8: a job could get a ticket by racing its own exit

A node gives no ticket to a caller that descends from a spawner. A process that is reaped while its `status` is being read shows a parent of 0, which was taken for the top of the tree.
Such a status is now read again, which fails for a process that has been reaped.

**Found by** an independent review of version 0.2.0 (f0d7619).

In the same way, a failed look at a peer's user namespace was taken to mean that it shared ours. The peer now counts as confined if it has gone.

The case is `job-gets-no-ticket-by-racing-its-own-exit`; the second race is not staged. It costs nothing.
