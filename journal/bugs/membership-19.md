# membership-19: the farm stayed frozen after its coordinator was back

**How it showed.** During an outage of etcd a coordinator stalled for 8 s. Jobs on other nodes stayed frozen until etcd returned. Draining a coordinator did the same.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The others had tried to replace it. Such a commit may land at any time, so they could no longer give their word that the term went on. And when that was mended the case still failed:
`vp run` left its frozen node for another that had thawed a moment sooner, and its new attachment waited for etcd.

**Fix.** A coordinator tries to end a term only just after a write has succeeded. No vote is cast during an outage, since only a view could void it, and the coordinator that stalled would stay frozen itself.
A node takes no new client for 300 ms after it thaws, and a client that has found another node stays if its own has answered meanwhile.

**Tests.** `farm-thaws-when-its-coordinator-is-back`; `NodesThawWhenACoordinatorReturnsThoughTheStoreIsStillOut`, `DrainingACoordinatorWhileTheStoreIsOutFreezesNobody`.

**Cost.** One more write before each change of coordinators, and those 300 ms.

**Still open.** A node that is voted on in the first moments of an outage, before it is noticed, stays frozen until etcd is back.
So does the whole farm if etcd fails between that write and the commit.
In both, a commit is on its way and may land at any time, so a lease could outlast its verdict. `node-that-stalls-as-etcd-fails-thaws` shows the first.

No fix removes that. A coordinator whose commit has no answer cannot tell whether it was lost, or was made just before etcd lost its majority and will be read by a joiner or a restarted coordinator the moment that it is back.
If the node were granted a lease meanwhile, it could run after its death had been reported. A write just before each vote would only shorten the window, from about 3 s to a round trip, and would delay every verdict; it was not made.
The node had been silent for long enough to be declared dead, so with etcd well it would have lost its processes.

A user sees: if etcd loses its majority at the moment of a verdict or a change of coordinators, that node, or the whole farm, stays frozen until etcd is back.

**Now a stated limit,** which is no fix. Without etcd's majority, a verdict that may have been stored cannot be ruled out. The job is only late. The case `node-that-stalls-as-etcd-fails-has-its-fate-once-etcd-is-back` asserts what is promised, in place of `node-that-stalls-as-etcd-fails-thaws`.

**Open.** If etcd loses its majority just as a silent node is being declared dead, that node stays frozen until etcd is back.
The case `node-that-stalls-as-etcd-fails-thaws` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds only for a commit that is really in flight. A write before each vote would cut the window from 3 s to a round trip, and is still to be tried.
