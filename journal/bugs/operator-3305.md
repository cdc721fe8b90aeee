# operator-3305: a restored etcd stays down if a member is restarted just as the first one starts

Found by an independent test of the mend of [operator-2301](operator-2301.md), which brought it.

One snapshot was restored on all three, and the seconder's service was restarted as the source became etcd. There was no majority after 20 s. The same happens with a snapshot on one member and two empty disks.

**Cause.** Only the seconder may follow the source (`take_part`, src/cli/guard/guard.cc), and after a restart it cannot hear the running source, so it has no plan. The third keeps its plan, and waits.

**Fix.** The seconder writes its empty log before the source starts, so a guard that is restarted finds its part on its disk.

**Test.** `restored-store-returns-though-a-member-restarts-as-the-first-starts`.
