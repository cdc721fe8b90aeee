# frames-7304: evictions were counted as failures

A shot gave 0, with every picture made. `vp jobs` showed failures, `vp top` showed the job in red, and three of the eight rows of `vp failures` were an eviction, a requeue and a skip.

**Found by** a [trial as a studio](../studio-trial.md).

**Cause.** Each attempt that did not give 0 counted. A requeue, and the skip of a running frame, end the attempt as an eviction does.

**Fix.** A job's counts say how many of the failed attempts only made way, and those are taken off wherever the counts are shown. `vp failures` leaves out an eviction unless its need ended with it.
By a name it lists needs, as `vp status` counts them. [The options](../shot-status.md#what-has-failed) are in the journal.

**Left.** A deadline also ends an attempt that cannot be run again, as one that has read from a pipe. `vp failures` and `vp status` have that need as failed, and its job does not give 0, but `failed` of `vp jobs` lacks it.

**Test.** `eviction-is-no-failure-unless-it-ends-the-need`.
