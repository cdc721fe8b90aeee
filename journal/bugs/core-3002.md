# core-3002: a retried need's signal to its parent comes back and kills it

Found by an independent test of the core. **Open.**

Under `need --retry`, a signal that the command sends to its parent comes back to the command, and can kill it. The script never gets it.

**Cause.** The parent of an attempt is the `need` that stayed behind, and `Retrier::pass_on` (`shell/retrier.cc:247`) sends every signal down, whoever sent it.

**Test.** `retried-need-does-not-get-the-signal-that-it-sent-its-parent`.
