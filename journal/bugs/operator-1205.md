# operator-1205: a rush job evicted more frames than its limit could use

With `vp limit --cores 2` and four sizes of `-m`, it evicted 8 frames to run 2.

**Found by** an independent test of the operator's tools.

**Cause.** Each kind of need was offered all that the limit left, and room was cleared for each.

**Fix.** A plan of evictions counts the cores that it has promised to each job.
To divide the limit among the kinds beforehand would have kept a later need from filling a gap.

**Test.** `limit-bounds-the-evictions-of-a-rush-job-with-unlike-frames`.
