# jobs-9220: a requeued frame of a lost script had the wrong checkpoint

With no overlap it went on from the old one. With overlap it lost each new one.

**Found by** an independent test of frames and retries.

**Cause.** No need was left to remove the checkpoint. With overlap, a flag emptied it at every later start.

**Fix.** The frame's own node removes it as the run ends, and a queued need removes it once.

**Cost.** None.

**Test.** `requeued-frame-of-a-lost-script-has-an-empty-checkpoint`, `requeued-frame-of-a-lost-script-keeps-its-new-checkpoints`.
