# clients-2303: `vp usage` did not wait for an attempt that was on its way

One link lost packets for 1.5 s, and `vp usage` gave 1 at once.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** A shortfall against the record's count was always taken as final.

**Fix.** It is awaited while the job is running or has just ended, and has no `.end`. The scribe writes that only when it has had every node's last report.

**Test.** `usage-waits-for-frames-that-are-on-their-way-to-the-scribe`.

**Cost.** If a running job's attempts are missing for good, the commands take 12 s to say so.
