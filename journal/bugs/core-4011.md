# core-4011: a helper's death ends a whole parked need

Found by an independent test of the core.

A fatal signal for one process of a parked need, such as a helper's own alarm, ends all of them with that status. The parent never collects it, and the frame is not tried again.

**Cause.** `ParkingLot::on_left` (`room/parking_lot.cc:87`) gives the status to the whole company, since a need goes on only with every process that was parked.

**Fix.** None yet.

**Test.** `parked-frame-collects-a-helper-that-was-killed`.
