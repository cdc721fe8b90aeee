# membership-15: a farm of two machines made a new view every 2 s, and wide needs starved

**How it showed.** A need for a whole node never got its turn, since each view gives up the node that is being kept for it.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Two coordinators beside etcd's leader took the first place in the view from each other.

**Fix.** A coordinator claims that place only from one on another machine.

**Tests.** `wide-need-is-not-starved-on-a-farm-of-two-machines`; `TwoCoordinatorsBesideTheStoresLeaderDoNotContendToBeFirst`.

**Cost.** None. A new view still gives up kept nodes, so a wide need waits for as long as views come more often than frames end.
