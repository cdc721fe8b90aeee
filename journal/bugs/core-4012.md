# core-4012: a parked frame loses the signals ahead of a fatal one

Found by an independent test of the core.

A parked frame that is sent a signal which it catches, and later a fatal one, dies without the first.

**Cause.** `ParkingLot::on_woken` (`room/parking_lot.cc:69`) acts on any pending fatal signal, whatever is ahead of it in the queue.

**Fix.** None yet.

**Test.** `parked-frame-gets-a-signal-that-came-before-a-fatal-one`.
