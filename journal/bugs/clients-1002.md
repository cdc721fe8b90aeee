# clients-1002: `vp usage --since` missed a parked frame's time

A frame that had been parked held a core for 4 s of the period, and was counted as 0.

**Found by** an independent test of the clients.

**Cause.** An attempt's time was taken to run without a break from its start.

**Fix.** An attempt keeps the spans for which it was parked, and its line has them in `parked`. Lines of earlier releases have none, and count as before.

**Test.** `usage-counts-a-parked-frames-time-when-it-ran`.
