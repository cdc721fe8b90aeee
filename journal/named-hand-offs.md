# Named hand-offs

## The problem

A dead node left a ghost of every claim, and a ghost waited for a muster. So a Ctrl-C whose job had lost one node also waited for any other node that was silent by then, though that never had anything of the job.
With a second node killed 2.5 s after the first, the prompt came after 6.1 s and not 3.7. Under turnover on 4,000 nodes, the worst Ctrl-C took 6.7 to 7.1 s. The [marshal](roll-call.md) makes a muster cheap, and no shorter.

## The design

1. Before a process leaves, its node *names* the destination to the trackers of its PID and its job. A name counts as a claim, so the gate waits for its confirmation, and a new tracker has it with the repeated claims.
2. The name is withdrawn once the process has landed. One that stays too long costs only a question.
3. A job's ghost stays until the nodes that the dead had named have answered for the verdict's view, or have died. The coordinators must answer too, since they file the notices of lost orphans.
4. A child that asks after its parent needs only those same answers.
5. A new tracker still musters everybody, twice.

`settle.pml` has it under `NAMED`, for one ID and no wave. It finds no error with up to four nodes, two deaths, two hops and an origin that returns, and finds one at once if a process may leave unnamed.
A first version numbered claims by hops alone, and the search found a stale confirmation. So a name needs a fresh sequence number. The code names a node for all the IDs of an origin at once, which only asks more nodes.
Waves, and the second ID, were checked in the simulator and not in the model.

**Only those two questions use names.** We meant to lay every ghost that way. But a subreaper makes its claim on a lost process only when it has the verdict, and a parent's node joins a group by a report, with no move.
Neither is a hand-off that anybody names. So a user's "no such process", a group's absence and a stream's ghosts still wait for the whole muster.

**A launch pays nothing.** The job's tracker deals the plots, so it names their nodes itself, and the plots are the confirmation. If a parent's node dies in mid-launch, its eight or so plots are asked.
At first a parent whose tracker was silent then placed nothing, and `ParentsGoOnWithoutPlotsIfTheTrackerIsSilent` failed. So a launch's parent names *any* node with its first claim, until it has its plots, or for 5 s.
If it dies in that time, its ghost waits for everybody, as before.

## What it gained

    bench/main_job.py --nodes 4000 --artists 160 --mode turnover --every 1 --seconds 56

Three runs of each, in turn, on one virtual machine of 32 cores that ran nothing else: 110 shots for each build. None was late, and none had another status. The new build also has [prefaces](prefaces.md). Times are in ms.

| | 9c80b441 | Now |
|---|---|---|
| Ctrl-C, median | 130, 125, 119 | 47, 54, 53 |
| Ctrl-C, worst | 6,711, 7,296, 6,491 | 3,869, 4,075, 4,109 |
| Launch, median | 153, 167, 140 | 122, 112, 118 |

The worst is now one verdict's time, and not two. 949b455b, whose median was about 30 ms on another day, was not run beside them.

## Its price

| In the simulator, messages between nodes | Before | Now |
|---|--:|--:|
| A fork on another node, by a parent that is away from its job's origin | 8 | 12 |
| A move of such a child | 24 | 32 |

A move's names go beside its question to the parent. A child with no plot waits for one round trip, unless it is born on its job's origin.
While a job's tracker is a suspect, its new children start beside their parents, and its moves wait for the verdict. Before, that was so only on a node that was new to the job.

## Not built

| | Why |
|---|---|
| A flag for "something may be on its way", with no names | With 200 moves a second, about one dead node in seventy would have it, and its ghost would wait for everybody |
| Names for a whole node, kept by the coordinators | It would serve streams and groups too, but every move would wait for a majority of the coordinators |
| A process that runs only once its claims are confirmed | Every launch would wait for the tracker, and a late arrival would have to be killed |
| To record each surrogate and its term in the charter, so that claims on a dead origin are repeated once; and to let views ride on grants | The [campaign's counts](prefaces.md) did not ask for them |
