# promises-3: a coordinator's machine that received no UDP could hold up the farm

**How it showed.** In [a run of the promise check](../promise-runs.md#on-the-last-fixes), that machine's nodes took the seat in turn, died and rejoined: 21 views in 38 s, none of which settled.

**Found by** [the promise check](../promise-runs.md).

**Cause.** The seat went to a neighbour that was not yet known to be deaf. As a coordinator it heard no majority, so it admitted its dead neighbours on its own word, through the store.
And at each change of seats every node forgot whose answers it had missed, so the deaf ones looked well for another 2 s, and were fit to be the next coordinator.

**Fix.** A coordinator that hears no majority admits only a member that has restarted, which adds nobody. A node keeps its count of missed answers for the coordinators that stay.

**Tests.** `ctrl-c-returns-beside-a-coordinators-machine-without-udp`, and `TheNodesOfAMachineThatGetsNoDatagramsDoNotTakeItsSeatInTurn`. Both failed before the fix.

**Cost.** While the last coordinator waits to take over, a node that is not a member cannot join.
