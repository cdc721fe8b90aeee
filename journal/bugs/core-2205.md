# core-2205: an orderly stop of the farm zeroed a running job's counts

`vp jobs` said 5 done and 1 failed. Every daemon was stopped, and afterwards it said 0 and 0.

**Found by** an independent test of the core.

**Cause.** A running job's counts are written every 10 s, and a stopping daemon did not bring that forward.

**Fix.** A stopping coordinator that has no heir writes them at once, and waits for that.

**Test.** `running-jobs-counts-outlast-an-orderly-stop-of-the-farm`.

**Cost.** None while the farm runs.

**What is left.** A job that is unfinished when its witnesses have all stopped is taken to have lost them, as in a power cut. Its counts are not `exact`, and its history may be short.
