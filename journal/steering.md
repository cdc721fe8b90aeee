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
