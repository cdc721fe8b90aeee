# night-1315: a retry ignored its script's memory after a limit was lifted

It asked for 200M, and not for the script's 1G, and failed for good.

**Found by** an independent test of the mends to retries.

**Cause.** The first mend of [operator-1210](operator-1210.md) overwrote the `-m`.

**Fix.** A need keeps both its `-m` and the least to which a limit may lower it.

**Test.** `retry-gets-its-scripts-memory-once-the-limit-is-lifted`.
