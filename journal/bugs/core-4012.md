# core-4012: a parked frame loses the signals ahead of a fatal one

Found by an independent test of the core.

A parked frame that is sent a signal which it catches, and later a fatal one, dies without the first.

**Cause.** `ParkingLot::on_woken` (`room/parking_lot.cc:69`) acts on any pending fatal signal, whatever is ahead of it in the queue.

**Tried, and undone.** [The patch](../paths/parked-signal-order.patch) kept a fatal signal behind any that the program catches or blocks, until the frame had room. It passed the case. But a frame that then started afresh lost the fatal signal and gave 0 ([core-6702](core-6702.md)). `start_afresh` would have to heed the queue.

**Fix.** That of [core-4011](core-4011.md). A need that would start afresh now heeds its first process's queue, and ends by a fatal signal that is there. If a handler was due then, or at a Ctrl-C, the job fails and says so.

**Tests.** `parked-frame-loses-no-signal-in-silence`, `parked-frame-gets-a-signal-that-came-before-a-fatal-one`, `parked-frame-that-was-killed-does-not-start-afresh`.
