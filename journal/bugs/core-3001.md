# core-3001: a trapped signal kills a script once an earlier trap has removed its trap

Found by an independent test of the core.

A signal that a `vsh` script trapped when it came kills it if an earlier trap then runs `trap -` or `exec`, so two signals cut the usual clean-up short.

**Cause.** `Signals::set_disposition` (`vproc/signals/signals.cc:197`) leaves queued signals in place, and `take_default_actions` then judges them by the new action. An `exec` does likewise.

**Fix.** `trap -` and `exec` first let the traps of such signals run, even inside another trap, as dash would have. At most 64 nest.
By reading, a trap that runs `exit` still ends the script without running those behind it.

**Test.** `trapped-signal-does-not-kill-once-its-trap-is-removed`, `trapped-signal-does-not-kill-when-an-earlier-trap-executes`.
