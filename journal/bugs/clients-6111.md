# clients-6111: Python's wait with no time says that an ended job has not ended

Found by an independent test of the clients. **Open.**

Python's `wait(job, timeout=0)` always says that the job has not ended, so a loop that polls with it never ends.

**Cause.** `Cluster.wait` (`python/vproc/cluster.py`) counts the start of `vp` against the timeout, and kills it before it can answer.

**Test.** `python-poll-of-an-ended-job-finds-it-ended`.
