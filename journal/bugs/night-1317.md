# night-1317: a frame that is lost before its `need` begins can leave status 0 and no rerun

A frame that is lost before its `need` begins can leave status 0 and no rerun.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. `has_orphaned_need` knows only needs that have been asked for.

**Open.** No fix has been tried. It is shown by `shot-that-loses-a-frame-before-its-need-does-not-give-0`.
