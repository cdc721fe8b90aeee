# clients-1300: a whole history was called short for good

A job ended between the first coordinator's death and its verdict. `vp frames` then always exited with 1.

**Found by** an independent test of the mends to the history and to removed files.

**Cause.** Only the first coordinator asks nodes for their last reports, and it did so once. Since [clients-1004](clients-1004.md) their lack is on record.

**Fix.** Its successor asks those that have not answered.

**Test.** `job-that-ends-as-a-coordinator-dies-has-a-whole-history`.
