# programs-12: `need` and `vsh` dropped an alarm and the signal mask (also limits-7)

A program that became a managed shell passed on neither. The mask now goes to the core, from which a later program takes it. The agent notes the alarm as it is set. The core keeps it while the process is managed, through moves, and raises SIGALRM; a real program that the process executes takes it over, and can cancel it.

**Found by** an independent review of version 0.2.0 (f0d7619).

Tests: `alarm-ends-a-frame-that-waited-for-room`, `alarm-survives-the-start-of-a-script`, `blocked-signal-stays-blocked-under-need`, `frame-can-cancel-an-alarm-from-before-its-need`. The deadline was on the wall clock until [core-568](core-568.md).

At first the new program took over a fast timer at its full pace, and never ran if the signal was ignored. That timer is now slowed like any other: `fast-ignored-timer-does-not-hang-a-frame-under-need`. The scheduling policy and the I/O priority are carried since room-12.

The two timers of processor time were dropped too. They now travel with the alarm, and stand still while the process is managed, since it then uses no such time: `timer-of-processor-time-ends-a-frame-under-need`.
