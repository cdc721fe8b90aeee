# clients-2302: `vp usage --since` passed over an unlisted job's lost attempts

Frames ran into the period and were lost in a power cut. Once their job was no longer listed, `vp usage` counted none and gave 0.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** Only the record said when a job had ended, and without it the job was taken to be outside the period.

**Fix.** `.end` says when the job ended, and such a job [now gets one](clients-2301.md). Where the time is unknown, a job is in the period if its files may have been written in it.

**Test.** `usage-since-fails-for-lost-attempts-of-an-unlisted-job-that-began-earlier`.

**Cost.** `.end` has a new field, `ended`. A short history that lacks it also fails a period that begins up to an hour after its last write, which allows for the file server's clock.
