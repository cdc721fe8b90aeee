# core-4011: a helper's death ends a whole parked need

Found by an independent test of the core.

A fatal signal for one process of a parked need, such as a helper's own alarm, ends all of them with that status. The parent never collects it, and the frame is not tried again.

**Cause.** `ParkingLot::on_left` (`room/parking_lot.cc:87`) gives the status to the whole company, since a need goes on only with every process that was parked.

**Open, in part.** A fatal signal for a real program other than the need's first process now stays in its queue. The need goes on whole, the helper dies before it runs any code, and its parent collects it.
If the first process has the same signal pending, it was meant for all, and they end at once as before. So Ctrl-C does not wait for room.

**Cost.** Such a helper is listed as `queued` until its need has room.

**What is left.** All still end together at SIGKILL for any of them, at a fatal signal for a `vsh` process among them, and at one that is fatal to the first process or is sent to it too.
The others then lose the signals that they would have caught. The core ends a process in the first two forms without asking the lot, and `Parking.EndsAsAWholeWhicheverProcessIsSignalled` requires the present result for the second.
A mend must let a need go on with a part of its company, and tell a member that was killed from one that was lost with its node. That has not been tried.

**Tests.** `parked-frame-collects-a-helper-that-was-killed` passes. `parked-frame-collects-a-helper-that-had-sigkill` and `parked-frame-under-a-wrapper-gets-a-signal-before-its-job-ends` show what is left.
