# core-4012: a parked frame loses the signals ahead of a fatal one

Found by an independent test of the core.

A parked frame that is sent a signal which it catches, and later a fatal one, dies without the first.

**Cause.** `ParkingLot::on_woken` (`room/parking_lot.cc:69`) acts on any pending fatal signal, whatever is ahead of it in the queue.

**Fix.** The image also says which signals the program *heeds*: those that it catches, or that all its threads block, as for `sigwait`. While one of those is pending,
`StandIn::fatal_signals` names none, unless the first in the queue is itself fatal. The program then gets them all in order when it goes on.
A signal that it ignores holds nothing up, so a SIGWINCH or the SIGCONT of `fg` does not delay a Ctrl-C.

**Cost.** SIGTERM behind such a signal waits until the frame has room, as a caught SIGTERM does. SIGKILL does not wait. The image has eight more bytes.

**Rejected.** To guess from the fatal mask alone needs no new field, but cannot tell a caught SIGCHLD from an ignored one.

**What is left.** The signal is still lost if the need ends for another of its processes: that is [core-4011](core-4011.md).
By reading, so is one that the gate had just passed to the kernel when the program was frozen, since the core's queue no longer shows it.

**Tests.** `parked-frame-gets-a-signal-that-came-before-a-fatal-one` and `parked-frame-ends-at-once-unless-a-signal-that-it-heeds-came-first`.
