# night-3400: a retried need's kill of its own script is dropped, or kills the caller

Found by an independent test of the mend of [core-3002](core-3002.md), which has caused it.

After `exec need --retry`, a command that kills its script's PID runs on and can give 0, and the signal kills the script's caller instead.

**Cause.** `Retrier::pass_on` (`shell/retrier.cc:289`) takes every signal from the attempt for one to its parent, though the PID of `need` is also the command's own. With no parent it drops it.

**Fix.** That mend is undone.

**Test.** `retried-need-that-kills-its-own-script-does-not-give-0`, `retried-need-that-kills-its-own-script-spares-the-caller`.
