# Placement: how long a run?

**Problem.** Ctrl-C costs about one message and its acknowledgement for each pair of a parent's node and a child's
node. So siblings should share nodes. But a shot must also be spread. `verify_spread` in `bench/shot.py` wants it on at
least half the farm (or one node for every 8 processes, if that is fewer), with no node above 10 times the mean.
A parent chooses alone, at each fork, and does not know how large its job will be.

**First guess: runs of 32.** That suits the main job, and nothing smaller. A shot of 4,000 workers needs 500 of 1,000
nodes. Parents choose independently, so that takes about 700 runs: a mean length under 6. And a leader with 30
workers cannot tell a shot of 20,000 from one of 1,000, in which a single run of 30 is already over the limit.

**Second design, by rank** (in the baseline, `3fd4f9a`; replaced by the third, below). A parent can know the number of its own children, and its *rank*: how many relatives were forked before it, which
costs two bytes in the pvproc. Runs start at 1, go to 4, and grow towards 32 with the share of the farm that the job has
probably covered. A cap that grows with the parent's own children protects small shots.

The cap was chosen by running the real `Placer` over 6 farm sizes, 9 shot sizes and 13 group counts, 20 trials each
(`tests/balance/placer_test.cc` has the same sweep). Pairs are the median of 20 launches of the main job.

| Longest run, after k children | Shapes that failed at least once | Node pairs in the main job |
|---|---|---|
| 10 + k/16 | 11 | 3,057 |
| 8 + k/48 | 2 | 3,294 |
| 6 + k/24 | 2 | 3,435 |
| **5 + k/32** | **0** | **3,724** |
| 4 + k/32 | 0 | 4,050 |
| always 32, after a job's first few | not swept: it fails by the sums above | 1,286 |

I expected the rank to win back most of the difference. It does not, since the cap binds first in all but the largest groups.
Spreading every shape of job costs about three times the pairs.

**Third design, kept: choose at the end of the turn.** By then a parent has usually forked its whole family, so nothing has to be guessed
from the order of births. A job's leader has the whole farm as its *share*, a parent divides its share among its children, and a run is as
long as it takes for the family to cover that share. The cap is still needed. The same sweep, 8 trials a shape, one launch for the pairs:

| Longest run, for a family of n | Failed checks | Node pairs in the main job |
|---|---|---|
| 8 + n/40, at most 48 | 8 | 2,172 |
| 6 + n/40, at most 32 | 3 | 2,444 |
| 5 + n/32, at most 32 | 4 | 2,512 |
| **7 + n/64, at most 32** | **0** | **2,508** |
| 6 + n/64, at most 32 | 0 | 2,692 |

**How tightly to place a group.** We meant to go further, by having the tracker tell each leader how large the job is, so that large jobs
could drop the cap. To see what that could win, we ran with no cap and half the share, which spreads small shots badly. On an idle 32-core
machine, medians of 15 trials: launch fell from 93-99 to 77 ms, and Ctrl-C stayed at 23 to 24 ms. Once packets went by
[shared memory](one-machine.md), a Ctrl-C cost by the process and by the node woken, and hardly by the pair. So we did not build it then. [Later we did](cold-wakeups.md), and removed it.

**A bug found by a benchmark.** A shot on 60 nodes used only 26. Our reading: heartbeats that straddle a launch make half the farm look
crowded, and tours pass those nodes over. Now only the worst eighth can be called crowded.

**Not "the lighter of two samples".** A node hears of only four others at each heartbeat, and a launch is over long before the
next. So each parent walks its own tour of the farm, a stride that is coprime with its size, which needs no memory and never
repeats a node early. Load enters as a 128-byte set of crowded nodes, which tours pass over.

## One plan for a large launch

**The problem.** On 40 hosts a host's tunnel passes 30 to 50 packets a millisecond, and a job's first node handled 6,300 in a launch. Parents that [knew only the launch's size](fewer-packets.md) chose nodes alone, so their runs overlapped:
it took 1,245 pairs of nodes to cover 736, and 5,595 pairs to cover 3,117 of 4,000. The least is one pair for each node of half the farm.

**Kept: the tracker deals plots** (`LaunchPlan`). It already hears every parent's count, so it names the nodes too. It aims at 9/16 of the farm, which leaves a margin above the benchmark's half.
These are simulated, with one node a machine ([the program](paths/count-packets.patch)). A launch's packets include those of the next 600 ms.

| | Nodes | Pairs | Fullest node | Launch: packets | at the first node | Ctrl-C: packets | after the prompt |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 736 | 1,245 | 94 | 17,626 | 6,349 | 1,993 | 10,771 |
| Plots | 564 | 564 | 62 | 9,833 | 4,430 | 1,155 | 4,988 |
| And a leader's `Landed` waits for its plots | | | | 9,200 | 4,100 | | |
| Of 4,000 nodes, before | 3,117 | 5,595 | 38 | 59,575 | 19,485 | 9,101 | 53,840 |
| Of 4,000, with both | 2,366 | 2,366 | 13 | 34,262 | 11,517 | 4,760 | 22,882 |

| Also tried, or weighed | Result |
|---|---|
| Answer after any lull of 3 ms, as before | The 21 leaders in line with the tracker count first, and got a plan for a small launch. It now waits 15 ms until most parents have counted |
| Deal each count as it comes | By our sums 1,450 plots, since early ones must be small. Not built |
| All leaders in the first process's row and column | By our sums a quarter fewer packets there, and three crossings of the launch. But no group would be on one node, and a Ctrl-C would have twice the workers' reports. Not built |
| Send `Landed` as soon as the plots come | No gain: the children that stay print one turn later. It now waits 2 ms for them |

**One parent of 20,000** needs no plan. It goes round 9/16 of the farm in longer runs, which took `flat.sh` from 20,942 packets to 11,991 for a launch, and from 6,806 to 3,846 for a Ctrl-C.

**What it costs.** Workers that compute, and ask for no room, start on 56% of the farm and not 74%, until the balancer moves them. The fullest node has a third fewer of them, and that is the one which finishes last.
In return 229 of the 300 groups are each on one node, and a failure meets the job a quarter less often. A parent whose siblings fork nothing waits 15 ms for its plots, and not 3.
