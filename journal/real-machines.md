# On fifty machines

**The setting.** 50 virtual machines of 4 cores and 16 GiB; the one that also ran the benchmark had 8 cores. Each ran 20 nodes
from `vp cluster plan`, with TLS between machines and etcd on the first three. Their network is tunnelled: a round trip takes about 1 ms, and
the tunnel uses the machines' own cores. Their processors differ by up to a factor of two. So these figures show shapes and limits, and
do not predict a real farm's.

## The main job

`bench/main_job.py --trials 100`: 1,000 nodes, 20,000 workers beside 780,000 others, with moves. The cluster was up in 2 s.
Every answer was right in every run, and nothing had to be changed to run it. Times are in ms.

| Commit | Trials | Ctrl-C p50 | p99 | max | In mid-launch p50 | max | Launch p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| f1e4d6e | 12 | 40 | | 369 | 175 | 198 | 280 | |
| f1e4d6e | 100 | 37 | 829 | 1,354 | 128 | 414 | 270 | 523 |
| 3c48f90, with shared memory within a machine | 100 | 36 | 227 | 817 | 139 | 339 | 275 | 451 |
| ceeb22b | 100 | 38 | 506 | 1,067 | 129 | 337 | 275 | 409 |

**The tail is mostly the network's.** With 100 trials, p99 is the second worst. During the third run every machine also sent bare UDP echoes to all,
250 a second. None of 1.2 million was lost, but 384 took over 100 ms, in bursts, the worst 1 s. Ten Ctrl-Cs took over 100 ms. Six of them
fell in a second that had such a burst, as about one second in five did; and the one of 817 ms met a burst of 900 ms. A Ctrl-C needs all 50
machines, so it waits for any that stalls. The other four (118 to 147 ms) are unexplained, and we did not check whether our own traffic sets the bursts off.

**The median is not set by the machines' total work:** the two that we looked at were over 90% idle. Shared memory gained nothing, since 98% of
pairs of nodes are on different machines. One machine made 16,000 TLS connections in 150 shots. We suspect those handshakes for the
launch, and for the stop in mid-launch, and [later found that to be so](grid.md).

### With the grid

Fifty fresh machines, whose round trip was 2 ms, ran the builds before and with [the grid](grid.md) in this order, 60 trials each. Every answer was right.

| Build | Ctrl-C p50 | max | In mid-launch p50 | max | Launch p50 | max |
|---|---|---|---|---|---|---|
| Before | 88 | 271 | 233 | 401 | 462 | 861 |
| Grid | 80 | 150 | 120 | 170 | 143 | 218 |
| Before | 73 | 329 | 246 | 404 | 430 | 1,192 |
| Grid | **121** | 230 | 135 | 229 | 170 | 365 |
| Before | 105 | 223 | 226 | 488 | 452 | 762 |
| Grid | **157** | 307 | 156 | 465 | 198 | 568 |

**The launch is 2.3 to 3.2 times as fast, but Ctrl-C is not faster, and its median may be worse.** The machines slowed as we went, which favours the build that ran first.
So we then switched one build's options every 38 s, twice round, for 14 shots each with no other load. By then everything took twice as long.

| | Ctrl-C, median | TCP segments that one machine sent in it | Launch, median |
|---|---|---|---|
| No grid | 212, 160 | 2,613, 2,423 | 669, 711 |
| Grid | 201, 191 | 3,501, 3,560 | 345, 313 |
| Grid, acknowledging after 250 ms | 214, 208 | 2,754, 2,825 | 356, 436 |

What is left is not handshakes: in the median Ctrl-C that machine made one or none. The two machines that we watched were over 85% idle, and their busiest processes were the tunnel's.
An idle round trip stayed at 2 ms throughout, so we suspect how many packets the tunnel carries in a burst, but did not prove it. If so, the grid's extra packets cost something here.

`throughput` with 30 and 120 parents a machine gave 408 and 1,366 thousand a second before, and 398 and 1,318 with the grid (one run each, of two windows).

With the grid, a machine lost power at Ctrl-C three times. Every status was right, no reachable worker ran at 500 ms, and the groups with nobody there had reported within 233 ms.
But **the prompt took 5.2 s at the median and 7.5 s at worst**, against the 4.1 s below, though the verdicts came within 4 s. We did not run the old build in that
weather, so we do not know whether the grid or the slow network is to blame.

## A machine fails at Ctrl-C

`--mode fault --fail-machine`, at full size. Ctrl-C was pressed as soon as two calls to the machine in a row had failed, allowing 25 ms for each.
It took with it 20 nodes, 313 to 436 of the shot's workers and up to 8 of its leaders, in the trials where we counted them apart.

| Commit | Failure | Trials | Prompt p50, max | Groups with nobody there had reported: p50, max |
|---|---|---|---|---|
| 3c48f90 | Cut off | 1 | 4.10 s | |
| 3c48f90 | Cut off | 4 | 4.07, 4.20 s | 129, 129 ms |
| ceeb22b | Power lost twice, the first time with a coordinator; cut off five times | 7 | 4.05, 4.23 s | 126, 632 ms |
| ceeb22b | Power lost, with an etcd follower | 1 | 4.12 s | 125 ms |

The prompt waits for the verdict, at 4 s. The 125 ms matches a wave's 120 ms of patience with a silent relay. No listing begun at 500 ms found a
reachable worker running, though one trial's reports took 632 ms. The machine's nodes came back each time.

**The check of statuses failed in two of the ten cuts.** It demands that every process on the machine be reported lost. But a cut took 0.4 s to
reach all the machines, and meanwhile a worker could get the signal and report its true status. The second time, we searched for the
statuses that would give each wrong hash: all 14 were those of one or two of the cut-off nodes' workers having ended normally, which is a right answer. The first time
(2 groups) we had not kept the seed, so that one is only presumed to be the same. The check is unchanged: its `FAIL` command must not return until the
machine has failed for everyone. An earlier attempt also failed, and its message was lost. Its shot ended 2 s before the cut, so a stall must have been taken for the failure.

## Throughput: at first short of the target

Processes spawned, ended and waited for, in thousands a second, at 3c48f90; one run each. Each parent has one child at a time, on another
node. The last column is the growth from 10 to 50 machines, over 5. **The target was 80%, and it was missed.**

| Mode | Nodes a machine | Parents a machine | 10 machines | 25 | 50 | Growth |
|---|---|---|---|---|---|---|
| `churn` | 20 | 30 | 85 | 221 | 297 | 70% |
| `churn` | 20 | 120 | 172 | 364 | 526 | 61% |
| `throughput` | 20 | 30 | 234 | 441 | 716 | 61% |
| `throughput` | 20 | 120 | 413 | 914 | 1,243 | 60% |
| `throughput` | 1 | 30 | 268 | 489 | 924 | 69% |
| `throughput` | 1 | 120 | 533 | 956 | 1,622 | 61% |

We made three guesses at the cause.

1. *The slowest parent sets the figure.* `churn` times a fixed amount of work, and the machine that we watched was mostly idle. So we added `throughput`,
   which counts over fixed windows. The rates more than doubled, and the growth did not improve.
2. *Small clusters are flattered by pairs on one machine,* a tenth of all pairs against a fiftieth. With one node a machine there are none. That gained 8 points at the
   lighter load, and one at the heavier.
3. *The machines share a network, or hosts.* We ran five separate clusters of 10 at once (at ceeb22b, one node a machine). Together they did 1,162 and 2,464,
   which is 87% and 93% of five times one alone. So most of the loss is ours: one cluster of 50 does 80% and 66% of what five of 10 do.

**What limits it is the cost of a packet.** With 20 nodes and 30 parents on each of 50 machines, the daemons used about 1.5 cores of each machine and the
tunnel 1.4. No daemon, coordinators included, used more than a third of a core, and the load was even, so there is no central bottleneck. Our remaining explanation, which
is tested below, was that a packet carries less as the farm grows. Messages are batched for each pair of nodes, and 120 parents are 13 to each of 9 peers
but 2.4 to each of 49. If so, the loss ends at one message a packet, and the cure is for a node to send its parents' only children to a few fixed partners.

## Throughput: partners

**The guess was right.** We counted the pieces that links sent for each child (`vp metrics`), on one busy machine with the cluster held to six cores.
Each parent had 500 children; one run each.

| Placement of an only child | 10 nodes, 120 parents each | 25 | 50 | 50 nodes, 6 parents each |
|---|---|---|---|---|
| Where its predecessor went | 0.21 | 0.37 | 0.53 | 1.78 |
| The same, with no parent forgotten | 0.08 | 0.20 | 0.41 | 1.82 |
| **On one of two partners** | 0.022 | 0.025 | 0.028 | 0.38 |

The middle row is a second cause, which we had not guessed. The placer kept parents in 128 slots by hash, so with 120 of them most pushed each other out and chose anew
at every fork. It now has a real table. That alone does not stop the growth.

**Partners** are the nodes one machine before and after, in a ring of the open nodes. So each node is the partner of two, and a pair's packets carry one side's
children with the other's exits. We did not try more than two.

**Which children?** The first plan was every only child after a parent's first. But then 40 parents on a node that each render frame after frame would
share two nodes. So a parent must first have eight in a row that last under 200 ms; we did not tune either number. We put 40 parents on one node of 25, and gave each
some quick children and then two slow ones.

| Quick children first | Nodes used by the first slow ones; most on one | By the second |
|---|---|---|
| 0 | 21; 3 | 21; 3 |
| 3 | 24; 4 | 24; 4 |
| 20 | **5; 20** | 19; 4 |

The figure in bold is the price: one slow child of each parent lands on a partner, and only the balancer can move it.

**On fifty machines again,** fresh ones, with both builds on the same machines. `throughput`, in thousands a second; one run each, of three windows.

| Nodes a machine | Parents a machine | Before: 10 machines | 50 | Growth | With partners: 10 | 25 | 50 | Growth |
|---|---|---|---|---|---|---|---|---|
| 20 | 30 | 249 | 803 | 65% | **169** | 442 | 898 | 106% |
| 20 | 120 | 431 | 1,378 | 64% | 518 | 1,306 | 2,705 | 104% |
| 1 | 30 | 225 | 955 | 85% | 225 | | 1,243 | 110% |
| 1 | 120 | 478 | 1,633 | 68% | 575 | | 2,983 | 104% |

**The target is met, and the loaded farm does twice as much.** Growth above 100% is presumably the machines, which differ. But the first row's growth is partly
bought by **a loss of a third on 10 machines**; against the old figure there it would be 72%. With 1.5 parents a node there is little to batch. We suspect that the tenth of the parents
whose children used to stay on their own machine ran far faster than the rest, but did not check. `churn` and the main job were not run again on these machines.
One start of the old build hung and was repeated. It reused the plan of the cluster that was still being taken down, which we take for the cause.

## What would limit 10,000 nodes, on paper

| In the order that it would be met | At 1,000 | At 10,000 | Way out |
|---|---|---|---|
| A PID has 10 bits of origin and 20 of serial | 1,023 nodes at most | Needs 14 bits | 17 bits of serial, or PIDs that real programs cannot hold |
| Every node sends each coordinator a heartbeat twice a second | 2,000 a second, under a tenth of a core | Most of a core, on the thread that also runs processes | Coordinators that do nothing else, or heartbeats gathered by machine |
| The view is one record in etcd, and each change goes to every node | 1,000 datagrams a change | Ten times as many, ten times as large a record, and ten times as many failures | Store differences; spread them by the tree |
| Waves have one layer of relays | 32 by 32 | 313 messages from the sender | A second layer |
| The grid is 32 wide | 62 connections a node | 343 | A grid 100 wide, for 198 |
| Ctrl-C waits for the slowest machine of the job | Seen above, with 50 | Worse with every machine that a job touches | Place a job on fewer machines |

A small job's signals and exits involve only its own nodes, so they would cost what they do now.

## The operations guide, followed

On six of the machines, with one node each, under a job of 40 managed and 8 real processes. We installed the package (3c48f90) with `apt-get`, set up four machines with `vpd-setup`,
ran a job as `nobody`, added a node, drained one (0.26 s), gave its number to another machine, drained a coordinator, replaced an etcd member with an empty disk, and upgraded the five
nodes one by one to c143d0d. Every command worked as written, and the job then collected all 48 statuses.

Two things surprised us, and the guide now says them. A new node got none of the old work, since no node was crowded. And `vp nodes` showed a node's old count of processes just after its drain.

**Not tried:** the machines had no running systemd, so we ran each unit's `ExecStart` by hand, and tried the units later, [in containers](review.md). The plan was made elsewhere, by IP address, and
the added machines were set up from another machine's plan, not from its `/etc/vproc`. The new etcd member was on the same machine. We did not change the secret, use `--replace-coordinators`, or mix protocol versions.
