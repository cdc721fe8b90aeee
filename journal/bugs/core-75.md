# core-75: a subreaper's `setpgid` on a child that it had adopted could succeed and do nothing

The simulator found it once its model knew subreapers. A child remembers the number of its parent's last `setpgid`, so that a repeat is harmless. It kept the old parent's number,
and took the new parent's lower ones for repeats.

**Found by** the simulator's random schedules.

That number is now forgotten at an adoption, and the request names its caller, so that an old parent's late call does nothing. The scenario is `adopted-regrouped`.
