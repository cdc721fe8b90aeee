# programs-3602: a handler that waits for a signal which it masks hangs

Found by an independent test of the mends to real programs.

A handler that polls `sigpending`, or reads a signalfd, for a signal which it masks never gets it.

**Cause.** `masks_all` (`native/process/signal_gate.cc:278`) keeps the signal back without limit.

**Test.** `handler-that-masks-a-signal-sees-it-pending`, `handler-that-masks-a-signal-reads-it-from-a-signalfd`.

**Fix.** That wait was taken out: see [programs-1102](programs-1102.md).
