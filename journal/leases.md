# Leases and verdicts

**The problem.** A crashed node must be reported within 10 s, and must have stopped by then even if it was only paused or cut off.
Nothing else may kill a node: not a stall of everything, not an outage of etcd, not a shortage of CPU. The rule as built is in
[docs/internals/membership.md](../docs/internals/membership.md).

All timings here are from one 32-core machine that was busy with other work, at the load averages given.

## Why not etcd's leases

A prototype against etcd 3.4.23 settled this before the code was written. A change of leader restarts every lease, so a 5 s lease took
12.2 to 13.9 s to expire. One 8 s disk stall on the leader revoked every live lease, in 8 trials of 8. Compare-and-swap stayed sound
through the same faults, with gaps of at most 3.4 s. So etcd holds the view, and leases run between daemons.

## The gap in the first design: changing coordinators

"A lease needs a majority's grants and a verdict a majority's votes" is safe only while the coordinators stay the same. Replace C by D, and
{A, C} and {B, D} are both majorities: the first can go on granting while the second votes. We thought through four remedies, and built the last.

| Remedy | Why not |
|---|---|
| A coordinator's grants end with its own lease | Circular: after a general stall nobody holds a lease, so nobody can grant one |
| Joint majorities of old and new, as in Raft | Safe, but losing two coordinators at once stops the cluster for good. A random tenth of the nodes includes two of the three 2.8% of the time, and half of a two-node cluster always does |
| Coordinators grant only while etcd confirms them | Recovers from anything, but an outage of etcd freezes the whole farm |
| **A 6 s mandate, proved by etcd *or* by all the coordinators** | Only coordinators can end a term, so their unanimous word is as good as etcd's |

The price is two cases that freeze the farm without killing anyone: etcd's quorum lost together with a coordinator, and all three coordinators lost.
Waiting out the old mandates after every change would have put a crash just after a coordinator's at about 13 s, so a verdict may instead
be carried by a majority of each former term.

Three smaller holes, found by asking what a one-way link does:
- A node that is heard but cannot hear had neither lease nor verdict, for ever. Its heartbeats now say that it is deaf.
- Such a node would then rejoin every 4 s, and stall each barrier. A joiner now has to answer an invitation.
- A coordinator cut off from the nodes but not from etcd would take over and declare everyone else dead. One that hears under half of the
  nodes now waits 6 s, which lets the others remove it first.

## What the checks showed

Spin searches 203,285 states with restarts and 248,259 with a succession, and finds an error when any one of seven rules is removed.
The real code passed 90,000 random schedules with 5% clock drift each way, and 20,000 more after the changes for CPU below. Nine bugs planted in it one at a time
were all caught by `tests/membership`; three of them only by the random schedules.

The whole-system simulator found what those tests could not, because they look only at membership: a commit that lands after its caller's
timeout is a view that nobody knows of. Membership did not mind, but the ledger's fenced writes failed for ever. Coordinators now read the view's number every 2 s.

On 1,000 real daemons, at a load average of 120 to 175, from the fault until `vp wait` reported a job on the victim as lost:

| Fault | Seconds, each trial |
|---|---|
| One node killed | 3.8, 4.2, 3.8 |
| With a coordinator and each etcd member in turn, killed | 4.4, **8.8**, 4.5 |
| The same, paused | 5.1, 4.3, 4.1 |
| 100 nodes and a coordinator, killed; cut off | 5.3; 4.9 |
| Two coordinators and a node | 9.0 |
| All 1,000 paused for 12 s | Nobody died |

After the changes of the next section the same run gave, at a load average falling from 800 to 320: 4.1 to 4.2 s for one node; 4.0, 5.7 and 6.2 s with a
coordinator and an etcd member killed; 4.3 to 4.9 s with them paused; 5.1 and 4.4 s for a tenth; 8.8 s for two coordinators. No other node died in either run.

## A wrong guess: that heartbeats were too cheap to matter

The 8.8 s had no trouble with etcd behind it, and the log showed one coordinator lagging. At 1,000 nodes a coordinator used 6% of a core, but when
1,000 daemons are busy on 32 cores each gets 3%. We pinned each coordinator to a core with 30 spinning rivals:

| Change | A node is killed |
|---|---|
| None | No verdict in over two minutes |
| Coordinators take turns to answer; one that is behind renews less often; nodes no longer beat faster at late answers | Reported in 12.3 s, and **one healthy node was declared dead** |
| Read at most 256 datagrams between timers, not 8,192, so that a backlog cannot hold up the coordinator's own heartbeats | 9.2 and 9.1 s |
| The ledger flushes along a tree, not by 1,000 new connections from one coordinator | **4.2 and 4.6 s** |

The first row is a collapse: nodes without a lease beat four times as fast, which kept the coordinators behind. Taking turns did not make an
unhurried coordinator any cheaper (still 5 to 10% of a core; the other 997 idle nodes use 0.3 to 0.4 cores in all), probably because waking for each datagram
costs more than answering it. It also caused a bug: a refusal used up a node's turn, so leases came back over a second late after a stall.

We then ran a spinning process on each of 1,000 daemons for about two minutes, once, with the load average above 1,000. No healthy node was declared dead,
and a killed one got its verdict. How long that took was not recorded.

## Spreading a view

We expected to need a tree. But the record never forgets a node and stamps each with the view that last changed it, so the difference from *any* older view
can be computed with no history, and a verdict fits one datagram. The committer sends it to everyone. Across 18 views with verdicts, at the load above, the median
node had the view 49 to 378 ms after the first did (under 100 ms in 13 of them). One cluster of 1,000 formed in 10 views; when an overloaded machine started the daemons over 20 s, it took 78.

## Talking to etcd

A member without a leader hangs rather than refuses. A call that is unanswered after 600 ms therefore goes to the next member *as well*, and the first answer
counts. Closing the earlier attempt would be simpler, but would never hear a store that is merely slow. Since one attempt can be refused because another succeeded, a refusal
after a repeat is reported as "outcome unknown".

## A node, a coordinator and etcd's leader at once

Eight nodes with 1,000 job records, on a shared machine (load average 80 to 250). All three are struck in the same millisecond, each coordinator in its turn. Seconds until a parent has
"killed by node failure" for its children on both nodes, over 15 trials each:

| | 8 s after the last recovery | Straight after it |
|---|---|---|
| SIGKILL | 3.7 to 4.0 | 3.8 to 6.1 |
| SIGSTOP, as when a machine loses power | 3.7 to 4.0 | 3.7 to 6.4 |

etcd's election hides inside the 4 s of silence. We take the slower trials to be waiting out the former term's mandates, which last 6.75 s, but did not trace them. `vp run` returned at most 0.8 s later.
