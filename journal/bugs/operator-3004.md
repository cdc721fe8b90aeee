# operator-3004: a queued need waits for ever once no node could meet it

A queued need waits for ever if its only suitable node comes back without that GPU or tag, though a new one fails at once.

**Found by** an independent test of the operator's tools.

**Cause.** `Room::obstacle` is asked only as a need joins the queue (`room/room.cc:146`), and not when a view changes a capacity (`room/room.cc:104`).

**Fix.** When a node joins, each queued demand that no node on record could meet is woken to ask again, and so fails as a new one would. A node remembers a kind of device that has been taken out, until the farm counts that name.

**Wrong guess.** That waking them was enough. With the last GPU gone, `gpu` was taken for a count, and a need waits for a count that has been removed.

**Test.** `queued-need-fails-once-its-only-node-is-back-without-a-gpu`.

**Cost.** One look at each line of the queue for each view in which a node joins. A need that is parked at that time goes on waiting.
