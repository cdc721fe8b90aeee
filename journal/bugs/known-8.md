# known-8: the history and `vp usage` leave out the time of a need's descendants after its command has ended

The history and `vp usage` leave out the time of a need's descendants after its command has ended, and use during a move.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. `part_in_period`; `journal/history.md`.

Two designs were weighed, and neither was built. If the line waited until the room is free, `vp failures` would lack a frame whose parent has been told that it failed, for as long as a descendant runs.
If a second line replaced the first, a figure that was told as `exact` would change, and the scribe would rewrite the job's file for each such frame. A separate kind of line for the remainder would avoid both, but changes what the files' readers see.

**Open.** It is shown by `history-counts-the-room-that-a-frames-descendants-hold`.
