# frames-9008: a deadline failed a job whose frame it had retried

On a stalled mount, every picture was whole, and the job gave 1 for a process that could not leave.

**Found by** an independent test of earlier reports.

**Cause.** The dead attempt gave up its room while it waited for its flush, and was then taken for an ordinary process.

**Fix.** A deadline announces no end for a process that has died.

**Tests.** `retried-frame-that-a-deadline-evicts-from-a-stalled-mount-does-not-fail-its-job`.
