# core-1100: a loop of STOP and CONT grew its daemon by 1 MiB a second

**Found by** an independent test of the core, which saw it once.

**Cause.** Each stop asks whether its group is orphaned, by a wave. Every wave that only looks had a caller of its own, and nodes keep a mark for each caller for two minutes. Nobody was charged for those.
We first suspected the reports to the parent. Sampling the daemon's allocations in a debugger showed the marks.

**Fix.** Such a wave takes the caller of one that is over, and its next sequence number. So there are no more marks than there have been waves at once.

**Test.** `loop-of-stops-does-not-grow-its-daemon`, which fails without the fix.

**Cost.** None.
