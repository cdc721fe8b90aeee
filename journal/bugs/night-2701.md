# night-2701: beside an old picture, a checkpoint that -o does not name is not resumed

Found by an independent test of the mend of [clients-2200](clients-2200.md), which has caused it.

**Cause.** A run does not resume while its outputs are as it first found them. That mend stays, since a wrong picture is worse than lost time.

**Why stamps could not mend it.** Until it is evicted, this frame does to its `-o` files just what that of clients-2200 does: nothing. One renderer would take the old picture for a checkpoint and the other would not, and only they know.

**Fix.** The frame keeps its work in [a folder of its own](../frames.md#checkpoints), so nobody asks who wrote its outputs. The case's renderer now uses that.

**Test.** `rendered-again-frame-resumes-its-checkpoint-beside-an-old-picture`.
