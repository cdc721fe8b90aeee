# The main job on a farm: a second pass

**The problem.** On 40 machines of 25 nodes a Ctrl-C took 4.1 times as long as the bare network, and the launch 0.78 of what it took at cb58ec3 ([the first pass](farm-figures.md)).
On one machine, and with one node a machine, the launch had become 13% slower than at cb58ec3, and an idle node used a quarter more memory.
The machines here are of the same kind as in the first pass, but others; a round trip took 3.7 ms. Times are in ms.

## Where the time went

The [flight recorder](flight-recorder.md) lost the beginning of every launch, since its ring grew only when it wrapped, by when it had overwritten the burst that called for growth. It now grows at any point.

**A launch of about 95:** 17 until the client's request arrives (its own start, and three round trips for TCP, TLS and the greeting), 12 to store the job's record, and 6 to start the shell and fork 300 leaders.
Then came **one turn of 10 ms in which all 300 were saved and none had left.** The rest is the largest group's leader, 15 to 45 ms for 3,200 children, and the job's first node, which all 2,400 batches of workers report to.

**A Ctrl-C of about 32,** as the median of each moment over 32 traces, taken under all the variants of the first run below:

| The client's node has it | Half the nodes have | Half the groups' exits are in | The last line is out | The status is sent | It is stored | The prompt |
|---|---|---|---|---|---|---|
| 1.3 | 5.4 | 13 | 21 | 22 | 28 | 33 |

## The slow ones, by their traces

We traced the slowest five of those, which took 44 to 51. Each had one cause.

| Ctrl-C | Cause |
|---|---|
| 47 | **The shot's first process moved after the Ctrl-C had reached it.** Its move had been put off, and was asked for again at once. The leaders' exits then chased it for 20 ms |
| 44 and 51 | One machine took nothing in for 14 to 20 ms, while no turn of ours there was long. We take that for its host |
| 49 | The store's commit took 15 ms, and not 5 |
| 50 | The largest group's leader needed 12 ms of turns on a slow machine, and the client's node later heard nothing for 5 ms |

Only the first was ours to remove. Nothing like the old 198 and 1,010 ms has come back, and the builds that showed them had no recorder, so they will stay unexplained.

## What we tried

One build held every variant, and changed between them by the clock every 1.25 s, so that each met the same weather. There were 200,000 other workers, and moves as in the main job.
These are medians of 22 or 30 trials. Variants that could not have mattered differed by up to 2 ms for a Ctrl-C and 6 for a launch, so the smaller steps are not proved.

| First run | Launch | Ctrl-C | |
|---|---|---|---|
| As it was | 95.5 | 35.1 | |
| A turn sends children to at most 24 nodes | **85.4** | 36.0 | Kept |
| Packets for other machines leave before neighbours are woken | 90.2 | 34.2 | Kept |
| Runs of 24 workers or more | 86.0 | 31.4 | A bound only: it spreads a shot badly ([as before](cold-wakeups.md)) |
| LZ4 over each write between gateways | 93.5 | 35.9 | We had blamed the launch's 13 MB. It is the number of batches that costs |
| Gateways and the client's node poll for 1.5 ms before they sleep | 96.0 | 37.5 | |
| Lazy messages and acknowledgements wait two to four times as long | 92.0 | 36.9 | |

| Second run, with those two | Launch | Ctrl-C; its 90th percentile | |
|---|---|---|---|
| As it was | 89.5 | 33.7; 43.6 | |
| Moves wait for 200 ms after a Ctrl-C | 83.7 | 32.6; 40.3 | Kept, and in all the rows below |
| A leader's first runs stay on its own machine | 81.2 | **30.0**; 39.6 | Kept, in the form below |
| At most 8 nodes a turn | 81.7 | 31.7; 40.6 | |
| Workers' claims are confirmed lazily | 83.8 | 34.3; 37.2 | |
| Gateways preempt other nodes; the same at a higher priority | 83.9; 88.7 | 32.6; 38.0 and 34.3; 40.2 | |

The variants were switches of a few lines each, and were not committed. We did not gather exits by machine. Placement that sends fewer of them across the network avoids the problem, and a gateway already writes once a turn to each machine.

Holding moves back changes what the benchmark's last burst of moves meets: nearly all now end as "gone". A process's own `migrate` does not wait.

## Placement: the slowest machine was partly our own doing

A tour stepped through the nodes by a large prime, which is coprime with any number of nodes but can be close to a simple fraction of it. With 999 peers, 1,427 is three sevenths of a lap, so
300 leaders fell into seven clumps of neighbouring nodes, which is to say onto a few machines. A tour now takes one of the strides whose continued fraction has the smallest terms.
With leaders evenly spaced, each can put its first runs on the nodes that follow its own. This is the real `Placer`, over 100 launches of the main job, where the mean is 508 processes a machine.

| | Fullest machine: mean, worst | Pairs of nodes across machines | Nodes used |
|---|---|---|---|
| Before | 670, 990 | 2,447 | 924 |
| Even strides | 614, 679 | 2,447 | 926 |
| **And first runs beside the leader** | 614, 670 | **1,569** | 973 |

About 260 of the 300 groups now have nobody on any one machine, so they do not wait for its verdict.

**The price** is paid by small shots of many groups, where a whole group can lie on one machine: with 1,000 workers in 200 groups the fullest machine has 72, against 56. Over 14,000 launches of all shapes, the benchmark's
check of the fullest node failed 11 times, against 5. It failed 42 times when runs of one or two children stayed beside their parent too, so those do not.

## The regressions

**The launch.** Every job started an agent, to read its script and to resolve its directory. The early start that was meant to hide that never ran for `vp run SCRIPT`, because it looked for the script at the place of the `--`.
Now the client sends both, and a job on the client's machine needs no agent. A job from another machine still does, since that machine must show that it has the directory. Starting that agent had kept the job's record from leaving for 2.3 ms, and now follows it.

**Idle memory.** A daemon held three tables of all members, and each entry had grown from the need to know a node's cores, memory and tags. One table is gone, and the other two are denser.
Three buffers that only an agent uses were `thread_local` arrays, which cost every thread of every daemon 72 KiB. An idle daemon makes the same system calls as at cb58ec3.

## A failure at the moment of Ctrl-C

At full size, on 40 machines of 25 nodes. Every status was right.

| | Trials | Groups with nobody there | The last verdict | The prompt |
|---|---|---|---|---|
| A daemon is killed | 12 | 58, and 68 at worst | | **82, and 97 at worst** |
| A machine is cut off | 1 | 19 | 4.09 s | 96 after the verdict |
| The same, with a coordinator and a follower of etcd | 3 | 18 to 28 | 3.97 to 4.02 s | 97 to 124 after |
| The same, with a coordinator and etcd's leader | 3 | 26 to 38 | 4.03 to 4.10 s | 73 to 96 after |

The aims were 300 ms for a daemon, 200 ms after the verdict, and 150 ms for the other groups. A cut takes some time to reach every machine, so Ctrl-C was pressed 0.45 s after the first call failed; the verdict is timed from that call.
No node is a suspect by then. A machine's 25 nodes are declared dead in 6 to 11 views over half a second, as each one's silence reaches 4 s.

## One node a machine, on 160 machines

The 120 added machines had 2 cores. The bare network took 17.9 at the median, and 40 at the 99th percentile. A Ctrl-C took **45.6** (83 at worst, of 75), and Erlang's stop **56.4** (90 at worst, of 60).
The launch took 150, and a Ctrl-C in mid-launch 109 (171 at worst). The run of cb58ec3 beside it failed to start, through a mistake in our script, so those two have nothing to be compared with.

## The result

One sitting on 40 machines, at full size, in this order, with the code of 903c627 on a slightly earlier base. Every status was right. The network was much worse than an hour before, when its floor was 9.7 / 16.1.

| | Trials | Ctrl-C p50 / p99 / worst | Mid-launch p50 / worst | Launch p50 |
|---|---|---|---|---|
| The bare network | 300 | 14.9 / 24.8 / 43 | | |
| **25 nodes a machine** | 300 | **41.3 / 93.8** / 138 | 72.5 / 129 (p99 125) | 102.5 |
| The bare network | 300 | 16.6 / 29.2 / 51 | | |
| The same farm at cb58ec3 | 30 | 91.8 / - / 136 | 134 / 194 | 171.9 |
| **One node a machine** | 45 | **45.2** / - / 72 | 58.8 / 78 | 102.2 |
| The same at cb58ec3 | 30 | 56.8 / - / 109 | 66.8 / 84 | 87.0 |
| Erlang | 40 | 51.6 / - / 81 | | |

Against the reading before it, Ctrl-C took 2.8 times the network's median, which meets the aim of 3.5, and **3.8 times its 99th percentile, which misses 3.** A slower network flatters both ratios.
The launch took 0.60 of cb58ec3's, which is the aim exactly, from one run of each.

On one machine, three alternating runs of 24 trials gave the following. Only the first and the last had their processors to themselves.

| | Launch p50 | Ctrl-C p50 / worst | Idle KiB a node | Idle cores in all | Waited for the host, s |
|---|---|---|---|---|---|
| cb58ec3 | **64.2** | 20.9 / 23.3 | 1,588 | 0.54 | 1.3 |
| Now | 76.0 | 23.2 / 31.0 | 1,675 | 0.54 | 7.5 |
| cb58ec3 | 80.8 | 25.9 / 31.1 | 1,599 | 0.69 | 12.6 |
| Now | 97.6 | 27.5 / 68.1 | 1,682 | 0.75 | 44.5 |
| cb58ec3 | 89.2 | 28.8 / 36.3 | 1,594 | 0.66 | 37.2 |
| Now | **75.5** | 22.2 / 25.6 | 1,662 | 0.56 | 1.3 |

Idle processor time is level, and idle memory is 5% above cb58ec3's, where it was 26%.

**The launch is still 17 to 18% slower than at cb58ec3, on one machine and with one node a machine.** So the agent was not the whole cause, as we had supposed, and we have not found the rest.
With one node a machine and no other load, 7 of the 15 ms pass before the job's first line, where a job from another machine still waits for its agent.
On one machine we suspect the limit of 24 nodes a turn, which was measured only on the farm: a node that has more than 40 sleepers to wake shares that work out, and now never has so many. We have not tested that.
