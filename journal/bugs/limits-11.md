# limits-11: a spawner that was stopped twice stayed stopped

**How it showed.** After a burst of SIGSTOPs, no program started on that node.

**Cause.** The timer that continues the spawner rang once, and only the running spawner set it again.

**Fix.** It rings every 300 ms until it is postponed.

**Test.** `stopped-spawner-comes-back-by-itself`.

**Cost.** None.
