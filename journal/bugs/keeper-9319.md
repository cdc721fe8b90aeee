# keeper-9319: a restart of a transient node evicts its kept frames

**Found by** an independent test of the operator's tools. `systemctl restart vpd` on a rented machine had them start afresh.

**Cause.** SIGTERM there was always taken for a reclaim.

**Fix.** A frame is set aside there too, unless it has `--evict`, and so has asked for warning. If the machine stays away, it counts as evicted. So a real reclaim now costs such a frame its wait, of at most five minutes by default.

**Tests.** `kept-frame-outlasts-a-restart-of-a-transient-node`.
