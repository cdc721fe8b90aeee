# operator-3004: a queued need waits for ever once no node could meet it

A queued need waits for ever if its only suitable node comes back without that GPU or tag, though a new one fails at once.

**Found by** an independent test of the operator's tools.

**Cause.** `Room::obstacle` is asked only as a need joins the queue (`room/room.cc:146`), and not when a view changes a capacity (`room/room.cc:104`).

**Open.** The case `queued-need-fails-once-its-only-node-is-back-without-a-gpu` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
