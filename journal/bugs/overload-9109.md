# overload-9109: a job's own queue took all its processes, and it hung

**Found by** an independent test of frames.

**How it showed.** Six `need --each` of 90,000 frames with `--retry` stood still on an idle farm.

**Cause.** Queued needs took all 220,000 places, so none could fork an attempt.

**Fix.** `--each` waits while it has unfinished needs and the job has seven eighths of its processes. Needs that a script's own loop queues are not held back.

**Cost.** One more message to a job's nodes when it crosses that line.

**Test.** `job-with-more-frames-than-processes-goes-on`, which races.
