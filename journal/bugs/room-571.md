# room-571: a need waited for ever for a node that turned it away

Its user was at a limit on one node, through another job. It stayed queued although every core of the farm was free.

**Found by** an independent test of the core's promises.

**Cause.** The node refused the move, the matcher was not told, and it chose the same node again.

**Fix.** The queue tells the matcher, which sends none of that user's work to that node for 5 s. The case is `need-passes-over-a-node-that-turns-it-away`.

**Cost.** The new message `RoomTurnedAway`. After a passing refusal, a need that suits only that node waits for 5 s and not 250 ms.
