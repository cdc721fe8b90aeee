# The commit of a job's status, in four crossings

**The problem.** A *crossing* is one trip over the network between machines. On 40 machines, over half of a Ctrl-C passed after the
last group had printed its line, and seven crossings of that were the commit: the status went to the first coordinator, to etcd's leader,
to a follower and back, back to the coordinator, to a second coordinator, and only then to the client's node. The status must not be told
before it is in the store ([why](job-status.md)), so the aim was the four that a replicated write needs.

## The second coordinator

A job's end used to be told once a *majority* of coordinators knew that it was stored, so that any later majority would know too.

| Option | Verdict |
|---|---|
| Take the writer's word alone | Wrong. `vp jobs J` asks a majority, and the two who did not write could still say "running" after `vp run` had returned |
| Make every question include the first coordinator | Right, but a silent first coordinator would hold up every reconnection until its verdict |
| **The writer's word, and a majority that has *heard*** | Chosen. The others acknowledge from memory while the write is under way, so that costs no time. One that has heard news which it does not know to be stored says so in its replies, and such a reply does not count toward a majority |

The price: while etcd is away *and* a coordinator is silent, a question about a job with unstored news fails retryably, where it used to give the older record.
A job's start takes the same way. Two simulated tests hold the rule, one for each half.

## The way to etcd's leader

| Option | Verdict |
|---|---|
| The client's node writes for itself | Not built. It would have to merge into a record that the coordinators also write, or keep a second key whose late arrival could bring an expired job back. Every node would also need a warm connection to etcd |
| The first coordinator moves etcd's leadership to its own machine | Not built. Clusters may share an etcd, and would fight over it |
| **Coordinators sit on etcd's machines, and the one beside the leader is named first in the view** | Chosen. The ledger needed no change, since its first coordinator already writes. A new etcd leader costs one view, two seconds later |

One machine's loss now takes a coordinator and a member of etcd together. That was made no slower than any other loss first ([obituaries](obituaries.md)).
In return only three machines matter to the two majorities, and not six. With an etcd on machines that have no node, nothing changes, and the commit is six crossings.

In traces from 40 machines, the time from the client's node sending the status to its hearing that it is safe was 5.8 to 6.4 ms, at 1.2 to 1.4 ms a crossing.
The two changes were not timed apart.

## Counting

`tests/client/shot_crossings_test.cc` runs the real script, shell and ledger on 40 simulated machines of 25 nodes, gives every crossing 20 ms and all else next to nothing,
and divides. The store's two inner crossings are added by hand.

| From the key to the prompt | At first | Now |
|---|---|---|
| Nothing has moved | 13 | **11** |
| 500 processes have been moved | 14 | **12** |
| The shot's first process has been moved | 17 | **13** |
| Both | 18 | **14** |

The test's first form gave the client's link no delay and added its four crossings by hand. It counted 11, and was wrong: the 300 lines that the groups' exits
carry used up the root's 4 KiB of credit, so its own line waited for a round trip to the client before it was even sent. Only the moved root, whose extra trip was between nodes, gave that away.
Carried lines now do not count against the credit of the node that they come to.

The last row misses the aim of 13 by one. A moved root's line and its acknowledgement both pass through the client's node.
