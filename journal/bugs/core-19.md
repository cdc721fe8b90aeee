# core-19: a job that waited for its client did not say so

`vp jobs` had nothing under `waiting_for` for a job whose exit was waiting for a stopped client to take its output.

**Found by** an independent review of version 0.2.0 (f0d7619).

The client's node already notices that the client is silent while the job has questions for it. It now reports that once a second, in the way that stalled file systems are reported.
The case is `job-that-waits-for-its-client-says-so`. It costs nothing while the client answers. If the client's node has died too, the job still gives no reason.
