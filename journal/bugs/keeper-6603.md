# keeper-6603: a kept frame is lost to two fixed times, though its machine returns within `--keep`

**Mended.**

**Cause.** Two waits were constants that suited a quiet farm with the default lease.

- After its verdict, the warden held a kept frame's unsent bytes for 7 s, and then discarded them and killed the frame. But joining has no such bound: it takes a majority of the coordinators and a write to the store, and probation alone can be 16 s.
- The next incarnation ended a frame that no vigil had claimed in 5 s. With `lease_ms = 20000`, the vigil's node can stall for 22 s and live.

**Fix.** The daemon gives the warden the longest patience of its frames with the verdict, and the bytes are held for that and 7 s. The claims still end the holding at once, so it is long only while the node cannot join.
The 15 s after which a node with unsettled debts stays out count from the claims, or from the patience's end. The time for claims is ten sevenths of the lease, and at least 5 s.

**Not chosen.** Scaling the 7 s by the lease: joining does not depend on the lease. Holding while a keeper lives: one whose frame has been killed waits for that frame's `close`, which waits for the gate.

**What is left.** A second verdict before the claims still discards. The time for claims goes by this node's `lease_ms`, and so is too short while only other nodes ask for a longer one.

**Tests.** `kept-frame-awaits-a-slow-farm` in `tests/debian`, which lost the frame in each of its halves before, and `Warden.KeptFramesBytesAreHeldForANodeThatIsSlowToJoin...`.
