# core-2201: parked frames vanished from the history when the scribe changed

After a coordinator was drained and undrained, `vp frames` and `vp usage` lacked every parked frame, and gave 1.

**Found by** an independent test of the core.

**Cause.** Only coordinators know of a parked attempt, and they gave a newcomer only those that had ended.

**Fix.** They give it the parked ones too.

**Test.** `parked-frames-stay-listed-when-a-coordinator-is-drained`.

**Cost.** None.

**What is left.** If all coordinators fail together, a parked frame is missing until it goes on or ends. The commands say so.
