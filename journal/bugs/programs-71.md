# programs-71: a slowed timer counts too few expiries

**Still open.** The documents gave this as a difference, but it is not what Linux does. Each signal costs a traced program two stops, so a timer that leaves it no time is slowed (programs-13). The overruns are then those of the slower timer. No fix was built. `fast-timer-counts-all-its-expiries` shows it.

A user sees: A timer that is faster than 1 ms, and than its handler, reports too few overruns.
