# night-1314: `trap 'kill 0' EXIT` prevents the rerun after an upgrade

`trap 'kill 0' EXIT` prevents the rerun after an upgrade.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. `is_lost` wants `Kind::exited`.

**Open.** No fix has been tried. It is shown by `retried-job-that-tidies-up-is-run-again-after-an-upgrade`.
