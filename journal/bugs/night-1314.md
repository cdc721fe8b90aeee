# night-1314: `trap 'kill 0' EXIT` prevented the rerun after an upgrade

The job ended with 143 and no frames.

**Found by** an independent test of the mends to retries.

**Cause and fix.** Those of [night-1313](night-1313.md). A signal that the first process sends to itself cancels nothing.

**Test.** `retried-job-that-tidies-up-is-run-again-after-an-upgrade`.
