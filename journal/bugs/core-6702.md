# core-6702: a parked frame that was killed is rendered afresh

Found by an independent test of the fix for core-4012.

SIGTERM for a parked frame is lost if it waits behind a caught signal and the frame then starts afresh. The frame is rendered, with status 0.

**Cause.** Since 35a05a5a, `StandIn::fatal_signals` (`native/host/stand_in.cc:376`) leaves the signal in the queue. `start_afresh` (`room/parking_lot.cc:24`) ends the attempt as evicted, whatever is pending.

**Fix.** A need that would start afresh ends by the fatal signal instead: see [core-4012](core-4012.md).

**Test.** `parked-frame-that-was-killed-does-not-start-afresh`.
