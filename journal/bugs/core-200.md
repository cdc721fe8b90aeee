# core-200: after Ctrl-Z and `vp attach`, nobody continued the job

The new client hung in silence beside a stopped job, and the old one's SIGCONT at `fg` was refused, since it had been replaced.

**Found by** an independent test of room and retries.

A node that replaces a client which is on record as stopped now continues the job, as `fg` would have. So it does when such a client of a detached job has gone, which was not staged.
The case is `attach-continues-a-job-that-ctrl-z-stopped`. A client that a drain has left behind is on record as stopped too, so its successor also continues processes that were stopped for other reasons.
