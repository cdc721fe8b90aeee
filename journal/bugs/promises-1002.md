# promises-1002: a job that a plain `kill` had continued was never retried

Found by an independent test of the promises. It ran, lost its node, and waited to be continued.

**Cause.** Only `vp kill` changed the record.

**Fix.** As for [promises-1001](promises-1001.md).

**Tests.** `job-continued-by-a-plain-kill-is-retried`.
