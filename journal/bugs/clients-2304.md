# clients-2304: a frame that was killed while parked named a node where it never ran

`vp frames` gave the node where it had been queued.

**Found by** an independent test of the mends to 0.3.0.

**Cause.** A parked need comes back for a moment to be seen to end, and the witness there put its own node on the record.

**Fix.** It keeps the node that the record has.

**Test.** `parked-frame-that-is-killed-names-the-node-where-it-ran`.

**Cost.** None.

**Wrong guess.** `Room::give_up` was blamed first. A parked need does not pass through it.
