# membership-16: one wrong clock lost finished jobs' statuses

A job ended on a worker whose clock was two days slow. After a rolling restart of the coordinators, `vp wait` said "no such job".
A coordinator that loaded a record took its age from the wall clocks.

**Found by** an independent review of version 0.2.0 (f0d7619).

Each coordinator now counts a record's age by its own steady clock, from when it learned that the end was stored. The wall clocks only decide
which record goes first when there are too many.

The case is `status-outlives-a-restart-although-a-workers-clock-is-slow`, and `CoordinatorsThatRestartWithAFastClockKeepTheStatuses` in `tests/ledger` has the other direction.
A record may now be kept for longer than 24 h if the coordinators change.
