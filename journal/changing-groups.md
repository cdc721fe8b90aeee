# Groups that empty, and are founded again

**The problem.** Three schedules in three million failed, and two of them showed one group in two sessions. A process that has left the group
that it led may call `setsid` only if that group is empty. We asked the members, but a process that was on its way in had already seen its member, and was
no member itself yet. Both calls succeeded.

A bug that rare says that the workload hardly goes there. So before mending it we gave the simulator a second workload, which [dwells on job control](simulator.md#millions-of-schedules).
With the bug put back it fails 5 schedules in 100,000, where the mixed workload failed none of as many. It went on to find most of the rest of this page.

## setsid

Working out the mend showed a second way, which no schedule had found: a parent that has yet to hear that its child has left a group can fork into it.

| Option | Why not |
|---|---|
| The joiner looks again after it has entered, and backs out | Others have seen it in the group by then, and a fork cannot back out |
| Wait until the tracker has no claim on the group | Exact, but a node keeps an unused claim for 250 ms, and each look would prolong that |
| A lock at the tracker | One more round trip for every `setpgid`, and state to recover after each failure |
| **Ask who holds the group, as well as who is in it** | Chosen |

Only the last was built. Joiners and parents' tables already hold their node's part of the group, and take that hold while some member has one. So the probe
now also says whether anything held it during the wave. A member means `EPERM`, nothing at all means yes, and otherwise `setsid` asks again in 10 ms.
Only a `setsid` by a former leader pays. Scenarios `setsid-against-join` and `setsid-against-fork` fail on the old code.

## A signal that is over must stay over

A copy of a wave can outlive its call: on a slow wire, in a node that has not heard of its end, or in a client's abandoned attempt. Members' [marks](waves.md) make such copies harmless.
An empty group has no member to keep them, so its next founder asked the tracker. That left four holes. Four schedules in twelve million failed: we traced two to the first and one to the third, and the fourth looks like the first. The other two we found by
trying to prove the rule afterwards, and then staged.

| Hole | Mend | Scenario |
|---|---|---|
| The founder's node knew that the wave was over, and so ignored it when the tracker, which did not, passed it on. No mark was made, and the founder met the wave after its next move | A joiner also takes its own node's marks | `refounded-after-kill` |
| The tracker had changed, and the new one had never heard of the call | A call carries the view in which it began. A group that is found empty in a settled view ignores calls from earlier ones | `founded-under-new-tracker` |
| A parent was sent the marks of its child's new group, and a signal then began and ended before the parent's node was in the node set. The parent forked into the group, and a late copy **killed the new children** | The wave waits at the child until its parent has that place | `forked-into-late-group` |
| A member had the signal, left, and founded the group again under a new tracker. The user then repeated the request ID | A process takes its marks along when it changes group | `repeated-after-refounding` |

For the second we first thought of asking every node, whenever the tracker is under ten minutes old. But the node that answered the call may be dead too, and a client's attempt may
not have arrived anywhere yet. A view number needs no memory. It is sound because a settled view is one that every node has: a call that began in an earlier view began before the founding returned,
so the founder was not a member throughout. The client gets the number with the whole ID, which it had to ask for anyway.

None of this is on the main job's path, whose groups are made at the fork, with an ID that no earlier signal can name.

## A stop that changes group

`kill -STOP` on a group returns when its members have stopped. It waited for those in the group, and those whose stop had begun there. A process whose stop had begun in one group, which got the signal in a
second and moved on to a third, was missed, in two schedules of eight million. A stop now lists every group that it has passed through (`stop-while-passing-through`).

A process that was already stopped when it entered a group could be told, by a [review](orphaned-groups.md) that had begun long before, that the group was anchored. The anchor had gone, so the whole group was hung up:
two schedules in twenty-six million. The anchor's exit had not been reported yet, so we could have called that legal and loosened the model. It was as easy to mend: the newcomer waits for the next review (`stopped-joiner`).

## setpgid on a zombie

Linux allows it, and we said "no such process". A parent that forks, and then puts the child in a group, loses that race whenever the child is quick. The zombie is only an entry in its parent's table, so the
parent's node now goes through the same steps for it as for a living process. A call that finds the child ending waits for its status. The exit report says whether the child had executed a program, and which of its parent's calls
last moved it, so that a call that is made again is still not judged twice. Of a child that was lost with its node we know neither, and that one still gives "no such process".

Our first form of this answered such a repeat at once, before the parent's node had its place in the new group, and a fork into that group was then refused: two schedules in fourteen million (`setpgid-repeated-too-soon`).

## setpgid from the grave

One more of those fourteen million had a parent killed while its `setpgid` was backing off from a busy child. The call lived on, and moved the child after the parent had been waited for, into a group that had since got the number.
Now a child enters a group on its parent's word only while it is sure that this is still its parent (`setpgid-from-the-grave`). A `kill` is different: the contract has it seen through, and it names a whole ID.

## What was no bug

- **The third of the three schedules.** A member got STOP, and then TERM from another sender before it had stopped. It was dying, and so was owed no hang-up, as on Linux. The model took the STOP's success to mean that it had stopped.
- **A group left stopped when its stopper and its anchor die together.** We had listed this as a difference from Linux. But there a stop takes effect only when its target next runs: a C program that stops its child's group and exits at once
  left it stopped, with no hang-up, in 34 of 300 tries on a busy machine, and in 287 of 300 on one core. We promise more than that, except in this one case.
