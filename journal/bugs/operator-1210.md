# operator-1210: a retry ignored a lowered memory limit

Under `vp limit --memory 100M`, a frame that outgrew that was given the script's 8G.

**Found by** an independent test of the operator's tools.

**Cause.** The retry never asked for less than its `-m`, which the limit had replaced.

**Fix.** A limit may lower it to twice what it outgrew. The first mend overwrote the `-m`, which was [wrong](night-1315.md).

**Test.** `retry-under-a-memory-limit-gets-twice-what-it-outgrew`.
