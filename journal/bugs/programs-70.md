# programs-70: a move forgets a timer's overruns

**Still open.** The documents gave this as a difference, but it is not what Linux does. Linux gives the count only to whoever takes the signal, and no call sets it. The copy's timer is set back by one expiry, and counts from there. No fix was built. `timers-overruns-survive-a-move` shows it.

A user sees: A POSIX timer whose signal is pending during a move forgets the overruns that it had until then.
