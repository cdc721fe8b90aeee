# clients-2400: a parked frame is missing from the history after every coordinator has failed

`vp frames` and `vp usage` lack it, and give 1, until it goes on or ends.

**Found by** reading, during the mend of [core-2201](core-2201.md).

**Cause.** Only coordinators hold a parked attempt for the history. The node where it is queued has its record, and does not tell new ones.

**Fix.** It tells them.

**Test.** `parked-frames-stay-listed-when-every-coordinator-fails`.
