# keeper-9315: a kept frame that times out on a stalled mount holds its cores

**Found by** an independent test of kept frames. Work that did not use that mount waited for the whole stall.

**Cause.** It waited for its flush in `KeptFrame::finish`, which nothing vacates.

**Fix.** It waits in `room::Flushes`, as other frames do.

**Tests.** `kept-frame-that-times-out-on-a-stalled-mount-gives-up-its-room`.
