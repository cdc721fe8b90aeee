# operator-5203: an inner `need -o` never resumes

Found by an independent test of the mend of [clients-4108](clients-4108.md).

Inside a need that was evicted, lost or timed out, a `need -o` finds `VP_RESUME=0` even if none of its outputs exists, so each such cut costs the frame's work.

**Cause.** `Waiter::offer_checkpoint` (`shell/waiter.cc:295`) resets an inherited value for every need with `-o`, and only an attempt can set it again.

**A possible mend.** Reset it only if one of the inner need's outputs exists.

**Fix.** The frame keeps its work in [a folder of its own](../frames.md#checkpoints), so nobody asks who wrote its outputs. The case's renderer now uses that.

**Test.** `inner-need-resumes-its-checkpoint-when-no-old-picture-is-there`.
