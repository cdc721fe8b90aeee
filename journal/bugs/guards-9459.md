# guards-9459: an operator's `vp requeue PID` left no notice

The job said only that a need was evicted. So it was from `vp web`.

**Found by** an independent test of the guards between users.

**Cause.** Only an order by names carried the operator's ID.

**Fix.** A request by PID carries it too.

**Test.** `operators-requeue-by-pid-leaves-a-notice`.
