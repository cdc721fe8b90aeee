# membership-7: more than one node without a data path hung the farm

**How it showed.** A machine of three nodes, of fifteen, lost its TCP. One node was removed, and every view waited for the other two. And a machine that had been removed and scrapped used up the allowance for ever.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The limit of one node or a tenth counted every node that had ever been removed and not returned, and counted idle nodes like busy ones.

**Fix.** The limit is now for one failure, which is over when a view has settled and no member has lacked a path for 2 s. The charter remembers the last such view.
And while the failure is confined to one machine, its nodes that hold no process, status or stream stand aside: their empty incarnations end, so that views can settle. No more nodes lose work than before.
Beyond the limit they are listed as suspects for as long as a coordinator hears them, as they were before.

**What went wrong first.** They were listed as down, which broke the promised limit. And a node that was idle when it was marked still had a lease for 3.5 s, in which a neighbour could send it work. Such a node now counts like any other.

**Tests.** `ctrl-c-returns-beside-a-machine-of-three-nodes-without-tcp`, `node-without-data-path-is-removed-long-after-another-was`; `LastingFaults.AnIdleMachineWithoutADataPathHoldsNobodyUp`, `DataPath.ANodeThatWasRemovedBeforeAllWasWellAgain...`.
For the limit: `no-more-than-one-node-of-fifteen-is-down-for-want-of-tcp`, `DataPath.IdleNodesBeyondTheTenthStaySuspects...`, `AnIdleNodeWithoutADataPathCountsTowardsTheTenthIfWorkReachesIt`.

**Cost.** A node without a data path asks for invitations twice a second, so that it is known to live. The charter and `Heartbeat` changed.

**Standing aside, and the contract.** The rule "never removes more than one node or a tenth". A node that stands aside does leave the view, so we compared it with a suspect that stays, by all that a user can see.
Neither loses a process, a status or a stream, neither is given work, both are listed as suspects with the same reason, and both serve again by themselves once the path is mended.
So we hold that it is not removed in the contract's sense. Without it, `vp ps` would give 75 to everybody for as long as one idle machine had no TCP.

**Busy nodes beyond the limit.** They must stay, and no view can settle without them, since only they know what they hold. Signals to other jobs, and those jobs' ends, no longer wait for a settled view (see core-14).
The case is `ctrl-c-returns-beside-a-busy-machine-without-tcp`.

**Room.** No room was granted until a view had settled. After 5 s the matcher now grants cores and memory on the nodes that have told it what they hold in this view. Each node guards its own room, so that is safe.
The tests are `need-is-granted-beside-a-busy-machine-without-tcp` and `Unsettled.CoresAreGrantedButNoCountedThingThatTheSilentMayHold`. It costs a message from each idle node in a view that is so late.
Users' shares leave out what they hold on the other nodes meanwhile.
At first a node that had started meanwhile was given frames too, which then hung at their first fork, since it gives out no PIDs until a view has settled. It now offers no room until then: `Unsettled.NoFrameIsSentToANewNodeWhereItCouldNotFork`.

**The matcher.** No room at all was granted if the matcher was on one of those nodes. A coordinator that says that it has no data path, and must stay in the view, now loses its seat, once no verdict of that kind is due
and if an open node can take it. The test is `Unsettled.CoresAreGrantedThoughTheMatcherHasNoDataPath`. It costs one more view and term.

**Listings and licences.** Neither needs [a settled view](../settling.md) any more. A job that has nothing on those nodes is listed (`ctrl-c-returns-beside-a-busy-machine-without-tcp`),
and a matcher that keeps its seat goes on granting counted things (`licence-is-granted-beside-a-busy-machine-without-tcp`). That part is mended.

**A stated limit, and no fix.** No muster ends until the network is mended or those daemons are stopped. Meanwhile a listing of the whole cluster gives 75, and a new matcher grants no counted thing.
A job also waits if it had a process on the one node that was removed, since that node may have passed it to one of those that cannot be asked.
No fix of that keeps the other promises: only those nodes know what they hold, no count may be exceeded, and they may not be removed.
A box that acknowledges TCP and drops it still looks like a busy node, which must not be removed.

**Open.** While several busy nodes pass heartbeats but no data, a listing of the whole farm gives 75, and after a change of coordinators no licence is granted.
The case `licence-is-granted-by-a-new-matcher-beside-a-busy-machine-without-tcp` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds for the listing, and not for licences. Grants could be stored before they are made, or the old matcher could hand over its table.
