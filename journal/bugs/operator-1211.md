# operator-1211: a rush need that waits for a busy node keeps a licence idle

A rush need that waits for a busy node keeps a licence idle.

**Found by** an independent test of the operator's tools.

**Cause,** from reading. `room/claims.cc:55`. An idle claim never passes to a lower priority.

**Open.** No fix has been tried. It is shown by `licence-that-a-rush-job-cannot-use-goes-to-lower-work`.
