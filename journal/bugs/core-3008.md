# core-3008: sigqueue succeeds and loses its value

Found by an independent test of the core.

Beyond `RLIMIT_SIGPENDING`, `sigqueue` succeeds, but its value arrives as 0.

**Cause.** `SignalGate::send` (`native/process/signal_gate.cc:354`) falls back to a plain `kill`, and does not put the details back at delivery.

**Fix.** The gate keeps the details of each signal that it has given to the kernel, and puts them back if the signal arrives bare.

**Test.** `sigqueue-keeps-its-value-or-fails`.
