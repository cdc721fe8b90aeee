# Steering: priorities, limits and accounts

## The problem

In a trial of a studio's week, a rush job took 5 times its time on an empty farm, three artists against one got 75% where their show was due 50%,
and nothing about a submitted job could be changed. The only lever was SIGSTOP on 1,164 queued processes.

## Where a job's settings live

| Option | Cost | Outcome |
|---|---|---|
| In each queued process, changed by a wave | 800,000 processes would rejoin their lines. Frames that are forked later, and next attempts, need a second path | Reasoned only |
| In the view, as counts are | Each change is a view for 4,000 nodes, and every view would carry every job's | Reasoned only |
| **On the job's record.** The matcher is a coordinator, and so has every record already | One write to etcd. No new message, and none for a grant | Chosen |

Accounts are few, change seldom, and must be checked by any node that starts a job. So their weights are in the view.

`models/steering.pml` shows that a confirmed change needs four rules, by refuting the design without each. Every coordinator must have heard it, since any can become the matcher with no new term.
A muster must be over, or a former matcher could still grant. A new coordinator grants nothing until it has loaded the records. So does one that has skipped a view in which the seats changed.
The price is that a new coordinator which is also the matcher pauses grants for its load. A job with a limit also waits until every node has told a new matcher its holds, as licences do.

## Two wrong guesses

**The node chose a change's revision.** The simulated campaign failed within its first hundred seeds. A request had waited for a silent coordinator, its caller had given up, and it then undid a later
change that had been confirmed. `vp` repeats a call through another node after 1.5 s, so `vp limit --cores 0` and then `none` could have left a job paused for good. Now the caller fetches the revision first, and sends it with the change.

**A job's first priority had revision 0.** Copies merge by the greater, so -3 lost to a blank record's 0. The first test with a real cluster showed it.

## Turns

- **Two levels, and not one list of users with divided weights.** With one list, a user who holds 45% of the farm and has nothing waiting drops out, and a colleague gets the account's whole weight on top.
- **Each priority has turns of its own.** With one set of leads, starved low work would be the median that others are measured from, and their leads would sit at the cap. Reasoned only.
- **Room counts at the priority at which it was granted.** Otherwise a user could fill the farm, lower that job to -1, and be a newcomer again.
- **A node is kept for a higher priority only if lower needs are what is in the way.** Keeping it always would leave idle the 4 cores that 12-core frames leave on a node of 16.
- **Jobs with no account share one.** If each such user were an account, ten of them would outweigh a show of weight 1.

## Eviction

The matcher plans afresh from its books, at most every 200 ms, and only while work above 0 waits (`room/clearing.cc`). It remembers only which needs it has told to go.
We did not build on kept nodes, since a node is kept for one need at a time: a node of 32 one-core frames would have taken 32 graces to clear.

A node on which room is promised is closed to lower work, or the first victim to leave would start there again. A need that refuses, because its streams cannot be put back, is never asked again:
its neighbours would be evicted in vain each time. They still are once.

With 128,000 evictable frames and a rush of 100,000, the first plan took 0.21 s at -O1, and each later one 0.06 s. With a licence on every frame it took **23 s**, which would have cost the coordinator its lease:
each frame searched the holders from the start. With a list for each name, from which victims are dropped, it takes 0.23 s. No test holds that, since the set-up alone takes half a minute.

A frame whose script has been lost has no `need` to ask. It used to hold up a rush job for 5 s, and is now passed over at once. One whose command has ended, and left descendants, still costs the 5 s.

## What it costs

Four jobs each ran 25,000 `need true` on 8 nodes, which shared four cores of a busy host. Builds alternated.

| | Before | After |
|---|---|---|
| Steering alone, at -O1: grants a second, in ten runs | Median 23,000 (19,300 to 27,900) | 21,100 (18,900 to 24,600) |
| The daemons' processor time in those | 9.9 s | 10.5 s |
| With the history too, at -O2, in seven runs | 38,500 (33,900 to 48,000) | 31,900 (29,100 to 34,600) |

So steering costs up to 8%, and **with the history it is 17%, which misses the tenth.** The history's part is mostly on the three coordinators, which here compete with the scripts' nodes for cores.

The plain day on 40 nodes has 97.4 and 97.2% of the cores running, as it had 97.3 and 97.2% before. Its spread was already 62 and 47%, where the documents said 13%. We took that for starvation.
In the first of those runs it is one user with long frames, who has 34 where the others have 54. With the warm-up counted, all forty have 69 or 70.

## Checks

Six rules were taken out one at a time, and at first the tests noticed only two. Each now has a test that fails without it. The campaign on real machines missed its planted bug too, since its helper never left the frame's session alone.
