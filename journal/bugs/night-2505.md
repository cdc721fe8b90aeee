# night-2505: an edited frame resumed the old scene's checkpoint

It had written a draft of its picture, and kept its checkpoint beside that.

**Found by** an independent test of the mends to retries.

**Cause.** The attempt at [night-1303](night-1303.md) trusted `-o` to name the checkpoint.

**Fix.** That was undone.

**Test.** `edited-frame-does-not-resume-the-old-scenes-checkpoint`.
