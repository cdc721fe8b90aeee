# moves-3: a move started a stopped profiling timer

A program that had stopped `ITIMER_PROF` by zeroing only its value died of SIGPROF after a move. "No time left, but an interval" was taken for a running timer, which is true only of `ITIMER_REAL`.

**Found by** an independent review of version 0.2.0 (f0d7619).

The other two timers are now set exactly as they were read, at the destination and also at the source, which stops them while it looks.

Test: `stopped-profiling-timer-stays-stopped-through-a-move`. It costs nothing.
