# programs-70: a move forgot a timer's overruns

Linux gives the count only to whoever takes the signal, and no call sets it. The copy's timer was set back by one expiry, and counted from there.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The agent now notes when a periodic timer first expires, and when its signal was last taken. If the signal is pending, the copy's timer is set back to the first expiry after that, so the kernel counts them all again. An expiry between the kernel's giving out a signal and the agent's seeing it is left out, since none may be counted twice. A wait that asks for no details leaves the agent in the same doubt about every timer.
A timer on processor time cannot be set back, so a program does not move while the signal of a periodic one is pending. `timer_getoverrun` is trapped, and gives the last signal's count also after a move.

A timer's entry in `/proc` was found by a text that the line of another timer's clock could match. That is mended too.

Tests: `timers-overruns-survive-a-move` and `overruns-are-counted-once-through-several-moves`. It costs a second stop and a look at `/proc` when a periodic timer is set, and two stops for each `timer_getoverrun`. The image's format has changed.
