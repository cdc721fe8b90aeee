# core-3008: sigqueue succeeds and loses its value

Found by an independent test of the core. **Open.**

Beyond `RLIMIT_SIGPENDING`, `sigqueue` succeeds, but its value arrives as 0.

**Cause.** `SignalGate::send` (`native/process/signal_gate.cc:354`) falls back to a plain `kill`, and does not put the details back at delivery.

**Test.** `sigqueue-keeps-its-value-or-fails`.
