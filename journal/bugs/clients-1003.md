# clients-1003: `vp failures` gave an empty list though a frame had failed

The frame's end was held up on its way to the scribe for a second, and `vp wait` had returned.

**Found by** an independent test of the clients.

**Cause.** The reader only compared the number of attempts with the record's, and the scribe had this one as running.

**Fix.** For an ended job, an attempt with no end or a missing last report is a gap. `vp frames`, `vp failures` and `vp usage` wait up to 12 s for it to close, and then exit with 1.

**Test.** `failures-of-an-ended-job-are-whole-despite-a-slow-link`.
