# jobs-9227: a retried job's report keeps a lost attempt's line that is never written again

**Open.** After `vp run --retry 1 shot >report`, a heading with a time in it is there twice, and the job gives 0.

**Found by** reading the mend of [clients-2101](clients-2101.md), which leaves it.

**Cause.** Once a frame that may be skipped has written to the file, nothing is cut from it. The client then notices only lines that are repeated.

**Not tried.** Each frame's output must be kept with its receipt, and written again when the frame is skipped. To give 1 whenever kept output was added to would also fail a report that only frames have written.

**Test.** `retried-jobs-report-has-no-line-of-a-lost-attempt`.
