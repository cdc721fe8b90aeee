# overload-9111: the whole farm's probes kept a slow machine slow

**Found by** its author, on 40 hosts.

**How it showed.** Two slow hosts stayed saturated while their nodes were frozen, and lost them.

**Cause.** By reading: each of 1,000 nodes probed them, complained to them, and dialed them again after 5 s, all within its own ration.

**Fix.** Grants name late nodes, which are then seldom probed and keep their connections. Complaints go on only while they are returned. See [the brakes](../brakes.md).

**Cost.** A broken link to a late node is gone round after 8 s, where it was 1.

**Test.** `APeerThatIsLateOrASuspectIsSeldomProbedUntilItIsNeither`, `ComplaintsToANodeThatKeepsAllWaitingDoNotGrowWithTheFarm`. The longer time for connections has no test.
