# programs-71: a slowed timer counted too few expiries

Each signal costs a traced program two stops, so a timer that leaves it no time is slowed (programs-13). The overruns were then those of the slower timer.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The agent now counts them itself for such a timer, from the time since its last signal was taken, and carries the remainder to the next. The count is put in the signal, however that is taken, and `timer_getoverrun` gives it too.

Test: `fast-timer-counts-all-its-expiries`. It costs nothing beyond programs-70.
