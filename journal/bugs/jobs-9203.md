# jobs-9203: a job's name could mean an older job

An automatic attempt of an older job, or a node whose clock was wrong, made the name mean that job. `vp wait` and `--after` then took its status.

**Found by** three independent tests.

**Cause.** Jobs were sorted by the wall clock of their latest attempt's start.

**Fix.** The coordinator that first writes a record gives it an ordinal. Jobs are sorted by that of their last submission or resume. An older job that was resumed and has ended does not take the name from a later one that is unfinished.

**Cost.** A few bytes in each record. Jobs of earlier releases keep the order of their clocks, before all new ones.

**Test.** `name-stays-with-the-job-that-was-submitted-last`, `name-means-the-latest-job-though-a-clock-is-behind`.
