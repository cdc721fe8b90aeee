# operator-1210: a retry ignored a lowered memory limit

Under `vp limit --memory 100M`, a frame that outgrew that was given the script's 8G.

**Found by** an independent test of the operator's tools.

**Cause.** The retry never asked for less than its `-m`, which the limit had replaced.

**Fix.** It asks for twice what it outgrew.

**Test.** `retry-under-a-memory-limit-gets-twice-what-it-outgrew`.
