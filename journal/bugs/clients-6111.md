# clients-6111: Python's wait with no time says that an ended job has not ended

Found by an independent test of the clients.

Python's `wait(job, timeout=0)` always says that the job has not ended, so a loop that polls with it never ends.

**Cause.** The start of `vp` counted against the timeout.

**Fix.** When the time has run out, the module asks once, by `vp wait --no-hang`.

**Test.** `python-poll-of-an-ended-job-finds-it-ended`.
