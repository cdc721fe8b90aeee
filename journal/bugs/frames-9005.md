# frames-9005: a held frame's renderer ran on beside its requeued attempt

A launcher failed, the frame was held, and the old renderer later overwrote the mended picture.

**Found by** an independent test of frames and retries.

**Cause.** What an attempt had left was ended, and its writes awaited, only if `--on` covered its status.

**Fix.** `Terms::may_repeat_after` also covers a status that is held.

**Tests.** `requeued-held-frame-does-not-run-beside-its-failed-attempt`.
