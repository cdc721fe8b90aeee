# night-1300: a retry waited for a large machine that had gone

The machines that were left had enough for it.

**Found by** an independent test of the mends to retries.

**Cause.** The first mend of [operator-1207](operator-1207.md) counted nodes that are down.

**Fix.** Only living nodes count.

**Test.** `retry-for-memory-does-not-wait-for-a-machine-that-has-gone`.
