# core-4005: a change of user keeps the parent-death signal

Found by an independent test of the core.

A process that set `PR_SET_PDEATHSIG` and then changed its user is still killed when its parent ends. Linux clears that signal.

**Cause.** The core holds the signal, and only `prctl` (`native/calls/family.cc:341`) ever changes it.

**Fix.** The calls that change a user or group are trapped in root's jobs, and clear the signal if an effective or file-system ID has changed.

**Test.** `change-of-user-clears-the-parent-death-signal`.
