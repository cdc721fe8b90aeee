# core-4011: a helper's death ends a whole parked need

Found by an independent test of the core.

A fatal signal for one process of a parked need, such as a helper's own alarm, ends all of them with that status. The parent never collects it, and the frame is not tried again.

**Cause.** `ParkingLot::on_left` (`room/parking_lot.cc:87`) gives the status to the whole company, since a need goes on only with every process that was parked.

**Fix.** The core takes no fatal default action in a parked process, so every signal but SIGKILL stays in its queue, for `vsh` processes too. The need goes on whole, and each process then has its signals in order.
The lot ends it without room only if that could make no difference: every process has a fatal signal pending, and none a caught one. Ctrl-C is the exception, since the prompt must not wait for room.
SIGKILL for a member other than the first takes it out of the company. If it was on another node than the first, the need starts afresh.

**Cost.** `vp kill` of only the first process of a parked wrapper waits until the need has room.

**Rejected.** To end the first process at once, and let the rest go on under another holder. Their `need` would have collected it and gone, and nobody would compare their inputs. For that reason SIGKILL for the first process still ends them all, with status 137.

**Tests.** `parked-frame-collects-a-helper-that-was-killed`, `parked-frame-collects-a-helper-that-had-sigkill`, `parked-frame-under-a-wrapper-gets-a-signal-before-its-job-ends`, and `Parking.ASignalForOneOfItsProcessesEndsOnlyThatOne`.
