# core-4000: a signal behind a handler is still lost when its program ends

Found by an independent test of the core.

A caught signal that comes during another's handler is lost if, within a second, another thread that blocks it exits, the program dies of a broken pipe or a crash, or the handler blocks signals and exits.

**Cause.** The gate keeps the signal back. `must_give_way` (`native/process/thread.cc:48`) lets it through only before the calls in `signals_at_stake`, and only if the calling thread does not block it. A fatal signal from the kernel (`SignalGate::on_delivery`), `sigqueue` to itself and a change to another handler do not give way at all.

**Fix.** None yet.

**Test.** `signal-behind-a-handler-is-not-lost-when-the-program-ends`.
