# known-8: the history and `vp usage` leave out the time of a need's descendants after its command has ended

The history and `vp usage` leave out the time of a need's descendants after its command has ended, and use during a move.

**Found by** an independent test of version 0.3.0.

**Cause,** from reading. `part_in_period`; `journal/history.md`.

**Open.** No fix has been tried. It is shown by `history-counts-the-room-that-a-frames-descendants-hold`.
