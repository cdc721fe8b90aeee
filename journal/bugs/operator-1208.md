# operator-1208: under `vp limit --memory`

Under `vp limit --memory`, a need that no node could then meet waits for ever.

**Found by** an independent test of the operator's tools.

**Cause,** from reading. `jobs/steering.cc:49` and `room/room.cc:157` never check the adjusted need, which only the matcher has (`turns.cc:52`).

**Open.** No fix has been tried. It is shown by `memory-limit-that-no-suitable-node-has-is-not-waited-for`.
