# night-1303: an edited frame does not resume its own new checkpoints

A frame that gets on by a step between two timeouts never finishes once its scene has been edited.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [night-1001](night-1001.md). The old run's name stays in the folders for ever, and nothing shows that its checkpoint has gone.

**A failed attempt.** We let it resume [once it had replaced every file of its outputs](../paths/resume-once-outputs-are-replaced.patch). That gave [a wrong picture](night-2505.md), and was undone.

**Fix.** The frame keeps its work in [a folder of its own](../frames.md#checkpoints), so nobody asks who wrote its outputs. The case's renderer now uses that.

**Test.** `edited-frame-resumes-its-own-checkpoint`.
