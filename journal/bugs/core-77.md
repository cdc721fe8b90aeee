# core-77: a subreaper's `wait` could hang, and it could be told that a zombie had been killed by node failure

The simulator found both, each about once in 20,000 schedules with subreapers.

**Found by** the simulator's random schedules.

A node that skips a view must assume that another may have died in it. That put every deposit in doubt, but nobody asked after them, so a `wait` with no fitting child never returned. They are now asked after.

A zombie was handed to a subreaper as if it lived, and its status followed. If its parent's node died in between, the status was wrong. It now comes with the request.

The scenarios are `subreaper-skips-a-view` and `zombie-half-handed-over`, and the plants `skipped-view-unasked` and `zombie-adopted-alive` put the bugs back. Neither fix has a cost.
