# programs-1306: it reports a child that had exited as killed

It reports a child that had exited as killed, after SIGKILL to its group.

**Found by** an independent test of the mends to signals and pipes.

**Cause,** from reading. signals.cc `was_killed_alone` leaves out groups on purpose.

**Open.** No fix has been tried. It is shown by `child-that-has-exited-keeps-its-status-after-its-group-is-killed`.
