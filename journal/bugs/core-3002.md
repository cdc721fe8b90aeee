# core-3002: a retried need's signal to its parent comes back and kills it

Found by an independent test of the core.

Under `need --retry`, a signal that the command sends to its parent comes back to the command, and can kill it. The script never gets it.

**Cause.** The parent of an attempt is the `need` that stayed behind, and `Retrier::pass_on` (`shell/retrier.cc:247`) sends every signal down, whoever sent it.

**Open.** We [passed a signal from the attempt up](../paths/core-3002-pass-signals-up.patch) to the parent of `need`, and undid that. After `exec need`, that PID is also the script's own, so a signal for the script was dropped or killed its caller.
And signals that crossed in nested needs waited for each other. A mend must give the command another `$PPID`.

**Tests.** `launcher-gets-the-signal-that-its-retried-need-sends-it`, `retried-need-does-not-get-the-signal-that-it-sent-its-parent`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-need-stands-between-as-timeout-does` asserts what is promised, in place of `retried-need-does-not-get-the-signal-that-it-sent-its-parent`, `launcher-gets-the-signal-that-its-retried-need-sends-it`.

**Open again.** A stated limit is no fix, so those cases are back, and are expected to fail.
