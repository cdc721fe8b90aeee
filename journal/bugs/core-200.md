# core-200: after Ctrl-Z and `vp attach`, nobody continued the job

The new client hung in silence beside a stopped job, and the old one's SIGCONT at `fg` was refused, since it had been replaced.

**Found by** an independent test of room and retries.

A node that replaces a client which is on record as stopped now continues the job, as `fg` would have. So it does when such a client of a detached job has gone, which was not staged.
The case is `attach-continues-a-job-that-ctrl-z-stopped`.

A client that a drain has left behind is on record as stopped too, and at first its successor continued a job that `vp kill` had stopped. An independent attack on the fix found that.
The record now says whether the client itself had said so, in one more byte. The case is `attach-after-a-drain-leaves-a-stopped-job-stopped`.
