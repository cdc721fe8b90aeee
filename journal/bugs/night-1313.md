# night-1313: after such a loss

After such a loss, a job that `vp kill PID` has ended comes back.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. `JobRecord::is_lost` takes any `exited` for "ran its course", and a kill by PID calls nothing off.

**Open.** No fix has been tried. It is shown by `cancelled-job-does-not-come-back-for-an-earlier-loss`.
