# core-9903: an EXIT trap that waits loses signals

Found by an independent test of the core.

A `vsh` script's EXIT trap waited for 60 frames, which each sent USR1. Every `kill` succeeded, and the USR1 trap ran 21 times.

**Cause.** So that a signal which keeps coming cannot hold up its end for ever, an exiting shell runs only the traps that are waiting, and 16 more. After that it deferred all signals for good, however long its EXIT trap lasted.

**Fix.** `allow_more_traps` (`shell/run/traps.cc`). Each command of the EXIT trap earns one more trap. A foreground child earns 16 ([fixes-10201](fixes-10201.md)), and a `wait` that is not interrupted has the queue counted anew.
To count anew after every command would have made each `echo` of the EXIT trap wait for a longer queue than the last.

**Cost.** If a signal comes faster than its trap runs, and never stops, each `wait` of the EXIT trap is followed by all the traps that are waiting then. The script ends, but later than it did.

**What remains.** Signals beyond that count are dropped when the shell ends.

**Test.** `exit-trap-that-waits-loses-no-signal`, `exit-trap-that-only-waits-loses-no-signal`.
