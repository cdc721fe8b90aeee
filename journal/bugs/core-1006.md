# core-1006: overload got healthy nodes declared dead

**Found by** an independent test of the core. Forty shots that began together on a contended host lost 15 and 30 nodes.

**Cause.** Heartbeats, grants and votes were work of the daemon's one loop. A step of 100 ms lasts 4 s with a fortieth of a core, and each verdict made more work for the rest.

**Fix.** Membership has a thread of its own, with real-time priority. [The journal](../busy-nodes.md) has the other designs and the cost.

**Tests.** `starved-node-is-not-declared-dead` fails without the fix. `node-whose-work-hangs-is-reported-in-time`, `LoopWatchTest`, `sim.busy` and `models/lease.pml` check that the fence and the 10 s still hold.
