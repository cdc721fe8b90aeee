# core-3002: a retried need's signal to its parent comes back and kills it

Found by an independent test of the core.

Under `need --retry`, a signal that the command sends to its parent comes back to the command, and can kill it. The script never gets it.

**Cause.** The parent of an attempt is the `need` that stayed behind, and `Retrier::pass_on` (`shell/retrier.cc:247`) sends every signal down, whoever sent it.

**Fix.** A signal from the attempt itself to `need` alone goes up to the parent of `need`.

**Not mended.** One that a child of the command sends, such as `/bin/kill`, still comes back. SIGKILL and SIGSTOP act on `need`.

**Tests.** `launcher-gets-the-signal-that-its-retried-need-sends-it`, `retried-need-does-not-get-the-signal-that-it-sent-its-parent`.
