# core-1203: a signal that came while it was ignored killed the program later

A handler ignored SIGTERM while it saved, and then restored the default. A SIGTERM from in between ended the program.

**Found by** an independent test of the core.

**Cause.** The signal waited in the core for the handler to return, and was judged by the action that held then.

**Fix.** While signals wait, those that the program ignores and does not block are discarded.
That goes only for `SIG_IGN`: under `SA_RESETHAND`, a default of ignoring lasts only until the handler has put itself back.

**Test.** `signal-that-came-while-ignored-does-not-kill-later`.
