# membership-19: the farm stayed frozen after its coordinator was back

**How it showed.** During an outage of etcd a coordinator stalled for 8 s. Jobs on other nodes stayed frozen until etcd returned. Draining a coordinator did the same.

**Cause.** The others had tried to replace it. Such a commit may land at any time, so they could no longer give their word that the term went on. And when that was mended the case still failed:
`vp run` left its frozen node for another that had thawed a moment sooner, and its new attachment waited for etcd.

**Fix.** A coordinator tries to end a term only just after a write has succeeded. A node takes no new client for 300 ms after it thaws, and a client that has found another node stays if its own has answered meanwhile.

**Tests.** `farm-thaws-when-its-coordinator-is-back`; `NodesThawWhenACoordinatorReturnsThoughTheStoreIsStillOut`, `DrainingACoordinatorWhileTheStoreIsOutFreezesNobody`.

**Cost.** One more write before each change of coordinators, and those 300 ms.

**Still open.** The coordinator that stalled has been voted on, and only a view voids votes. So it stays frozen itself until etcd is back, as does any node that was silent for 4 s.
The whole farm still does if etcd fails between that write and the commit.
