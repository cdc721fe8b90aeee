# A Ctrl-C without its housekeeping

**The hush has been [taken out](#with-both-farms-up-the-hush-gains-nothing),** and is kept as [a patch](paths/hush.patch).

## The problem

On 40 hosts, with each of 1,000 nodes a machine of its own, [0.3.0's Ctrl-C](scattered-farm.md#the-release) took 68 ms at the median and 343 at the 99th percentile, beside 26 and 57 for the bare network.
A review counted packets on 1,000 real daemons with TLS. A Ctrl-C sent 1,516, and 2,308 with the benchmark's moves, which also began 68 handshakes. With each packet delayed by 20 and 40 ms it sent 3,017 and 5,072.
Timers of 70, 120, 125 and 150 ms released answers, visits, probes and claims just when the network was slow.

## The question for separate hosts

With that work held back, is a Ctrl-C within 1.7 times the bare network's median and twice its 99th percentile, over 1,000 trials, and how does 9c80b441 do in the same sitting?
How much slower is the bare network with 25 processes to a host, as vproc has? One machine has no network, and 40 hosts is the size of the earlier figures.

## What was built

**A hush.** Among more than 256 nodes, a node that hears of a Ctrl-C holds its lazy messages for 250 ms, and begins no connection ahead of need.
- The review would hold them until the job's end, or for 1 s. But most nodes never hear of that end. And after 250 ms the links send their own acknowledgements, on which the held messages now ride.
- It holds every job's housekeeping, since claims name no job. So it cannot be prolonged, and 150 ms pass before the next.
- The nodes' answers to the wave wait too. So a relay says by itself, after 70 ms, that it has passed the wave on, and one that has not is gone round at 120 as before.
- A job's first node connects to the coordinators with its family, 200 ms after the launch. Before, those three handshakes began at the key, on the busiest node.
- The wave then outlasted its members, and each node sent its outcome to the tracker in a packet of its own: 529 of them. That now rides on the claim's release.

Only times change, and the models have none: `wave.pml` lets any message take any time, and a relay's word changes no set of nodes. The simulator has a slow network and a silent relay among 1,000 nodes (`ShotCrossingsOnGrid`).

| Packets from the key to the prompt, [simulated](paths/count-packets.patch), with a crossing of | 2 ms | 10 | 20 | 40 |
|---|--:|--:|--:|--:|
| Before, with no moves | 1,158 | 1,158 | 1,709 | 2,451 |
| At the first node | 363 | 363 | 382 | 896 |
| Before, with 50 moves asked for at the key | 1,601 | | | |
| Now, with those moves | 1,624 | 1,441 | 1,480 | 1,594 |
| At the first node | 410 | 375 | 408 | 413 |

The crossings are the same 12 or 13. The simulator charges nothing for a handshake, so it cannot say what holding those back gains.

**Its price.** On such a farm the grace begins 0.2 s later. And if only the link from a relay to one node is broken, that node has the signal after 360 ms, and not 120.

## On 40 hosts: both targets are missed

One sitting, on hosts of 4 cores (8 for the client's), in the order of the table. [A short script](paths/timed-stops.patch) made the benchmark's own shots, moves and checks, but for its Ctrl-Cs in mid-launch.
Both builds are at -O2. Every status was right, and no trial was dropped, nor those during which we took a trace. Cells are the median and the 99th percentile, in ms.

| | Trials | Ctrl-C | Launch | Bare, one process a host (`shot39`) | Bare, 25 a host (`tree560`) | Time that the hosts' own hosts took |
|---|--:|---|---|---|---|--:|
| No vproc | 400 | | | 24 / 64 | 26 / 72 | |
| eeed3b90 | 500 | 59 / 182 | 235 / 529 | | | 7.8% |
| No vproc | 300 | | | 23 / 43 | 23 / 51 | |
| 9c80b441 | 246 | 52 / 126 | 137 / 332 | | | 5.6% |
| eeed3b90 | 500 | 59 / 171 | 220 / 472 | | | 6.2% |
| No vproc | 300 | | | 17 / 35 | 17 / 33 | |
| **All but 9c80b441** | 1,000 | **59 / 173** | 228 / 518 | 21 / 55 | 22 / 67 | |

That is **2.8 and 3.1 times the bare network,** against targets of 1.7 and 2. Against the floor with 25 processes to a host it is 2.7 and 2.6. That floor is hardly slower, so crowding is not the excuse that we had hoped.

**The hush's gain is not shown, and this build is slower than 9c80b441.** We did not run it without the hush, so we cannot say whether the loss is the hush's or that of the other changes since.
9c80b441 had only one short run. It did not repeat 0.3.0's tail of 343 ms either, so that was probably its day's hosts, and we were wrong to lay it on the timers. Nine in ten of our trials end before those would have rung.

### Where the time goes

Times are from the key, as the client's reader sees them. The limit is the bare 21 ms and nine more crossings of 1.25, so 32 without etcd's sync.

| | Median | 99th percentile | 9c80b441 |
|---|--:|--:|---|
| Half of the groups' lines have come | 19 | 82 | 18 / 59 |
| 90% have | 26 | 92 | 22 / 63 |
| The last has, and the first process's with it | 44 | 124 | 37 / 87 |
| The prompt | 59 | 173 | 52 / 126 |
| The long tail, from 90% to the last | 15 | 65 | 13 / 58 |
| From the last line to the prompt | 14 | 74 | 14 / 50 |

- **The hosts mostly wait.** Over a whole run they were 80% idle, computing for 5%, in the kernel and its network for 8%, and never waiting for a disk. We have no such figures for the Ctrl-Cs alone.
- **The last groups** take as long again as the bare network's whole round. We take them to wait for the slowest host, since the worst lost a quarter of its time to its own host, and the average 7%. We did not trace them.
- **The fixed tail** is seven crossings, the sync and the exit of `vp`. With none of it, the median would still be 2.1 times the bare network. So the two designs below could not have met the target.

**The launch is 90 ms slower than at 9c80b441,** from the first trial on, so not for an earlier Ctrl-C's hush. In one trace, 47 ms passed between the job's record and its first line, in eight questions in sequence from its [jury](jury.md).
Here a client nearly always enters by another machine, as a workstation does. Asking the jurors together is the next thing to try.

## The second question for separate hosts

Which change has made the launch and the Ctrl-C slower than at 9c80b441: the hush, its holding back of connections, the names of moves, or the jury? Or was it the hosts, since the builds ran minutes apart?
One machine has no network, so this needs the 40 hosts again. Both farms will be up at once and take their trials in turn, and each job's number will choose its variant.

## With both farms up, the hush gains nothing

Each host ran 25 nodes of each build, and each farm had its own 780,000 other processes. [A script](paths/farms-in-turn.patch) made the benchmark's shots, moves and checks on one farm and then the other.
In the new farm [a hash of the job's number](paths/variants-by-job.patch) chose each trial's variant, so every trial counts for or against every switch. Every status was right.

These hosts were worse than the last. The bare network took 35 ms, and in any few seconds several hosts lost a third to a half of their time to their own hosts. So a ratio is that of geometric means, after a correction by each trial's six neighbours, with its 95% interval.
Times are the median, the 90th and the 99th percentile, in ms. With so few trials the last is one of the two or three worst.

| Ctrl-C | Trials | Without | With | Leaving it out changes the time by |
|---|---|---|---|--:|
| Holding lazy messages and the wave's answers | 174, 196 | 71 / 111 / 238 | 71 / 113 / 236 | -1% ± 7 |
| Holding connections | 170, 200 | 69 / 113 / 257 | 73 / 110 / 182 | -3% ± 7 |
| Connecting to the coordinators after the launch (mostly varied with the last) | 140, 230 | 70 / 117 / 257 | 71 / 110 / 182 | -3% ± 7 |
| [Naming hand-offs](named-hand-offs.md), which is not safe to leave out | 131, 239 | 72 / 110 / 238 | 71 / 113 / 233 | -1% ± 7 |

| Ctrl-C | Trials | | Against 9c80b441 |
|---|--:|---|--:|
| 9c80b441 | 113 | 75 / 110 / 263 | |
| With the hush | 122 | 70 / 109 / 186 | -6% ± 8 |
| With neither of its halves | 96 | 67 / 111 / 297 | -9% ± 10 |
| All variants | 370 | 71 / 112 / 236 | -6% ± 7 |

**We were wrong to suspect the hush of the loss, and to expect a gain from it.** Half of these Ctrl-Cs outlasted the first timer, so it had its chance. The earlier 59 against 52 did not come back, and was probably the hosts.
A gain in the slowest hundredth is not ruled out. So we also stopped 40 shots at once (`--mode together`), in turn: all had ended after 7.4, 5.4 and 2.9 s with the hush, and 3.5 and 1.3 s without. A third run without it met [a starved host](#what-went-wrong), and had not ended after 37 s.
It has a price and no gain that we could show, so it is gone. The early connections to the coordinators stay: they are three lines, and delay nothing.

**The launch's loss is the jury's.**

| | Trials | First line, median | Launch | Launch against 9c80b441 |
|---|--:|--:|--:|--:|
| 9c80b441, which has no jury | 113 | 43 | 178 | |
| Jurors asked in turn | 63 | 126 | 252 | +44% ± 10 |
| **Asked together: kept** | 68 | 77 | 219 | +24% ± 9 |
| Together, and chosen from the first node's row, so that no question takes a corner | 150 | 67 | 206 | +20% ± 8 |
| Nobody is asked | 78 | 40 | 185 | +12% ± 11 |

Leaving out the names of hand-offs changed the launch by -2% ± 7. Neighbours as jurors were turned down: the first node is a juror too, so one stale rack would carry the jury of every job that entered there.

What is left is four rounds in sequence, before the first line: the folder, the prologue's test of it, the folder again for the job's own shell, and the script. In one trace they took 27, 9, 9 and 12 ms, since in the first each juror starts an agent.
These hosts share no folder, so the job's folder and script were on their own disks. By the code, none of the four is put to a juror when those are in a declared shared folder, as on a studio's farm. That was not timed.
Not built: to start the jurors' agents while the record is stored, and to ask all four at once. Those would leave about one round of 15 ms.

### The code that was kept

The same method, with no variants, on 39 of those hosts and 975 nodes. Every status was right. **It is only 86 trials of each,** so there is no 99th percentile. Cells are the median, the 90th percentile and the worst, in ms.

| | This version | 9c80b441 | Change, by pairs | The bare network, just after (300 trials) |
|---|---|---|--:|---|
| Half of the groups' lines have come | 24 / 57 / 144 | 25 / 49 / 121 | +4% ± 10 | |
| 90% have | 29 / 62 / 144 | 31 / 56 / 161 | +1% ± 10 | |
| The last has | 46 / 99 / 211 | 45 / 78 / 186 | +3% ± 10 | 21 / 31 / 48 |
| From the last line to the prompt | 23 / 60 / 99 | 19 / 47 / 80 | +19% ± 13 | |
| **Ctrl-C** | **75 / 142 / 280** | 68 / 125 / 239 | +8% ± 9 | |
| The script's first line | 107 / 193 / 429 | 55 / 103 / 209 | +104% ± 8 | |
| **Launch** | **224 / 378 / 874** | 165 / 283 / 428 | +39% ± 6 | |

So Ctrl-C was 9% quicker than at 9c80b441 in one comparison, and 8% slower in the other, and neither is outside its error. **The two cannot be told apart, and the launch is still slower.**
The fixed tail's 4 ms are unexplained. Each farm has its own coordinators and etcd leader, on hosts that differ, and taking turns does not cancel that.

**Both targets are still missed.** The median is 3.6 times the bare network, though that ran with the farms idle, and vproc beside a second farm. The roofline is the bare 21 ms and nine more crossings, which is 32 to 37 ms.
The rest is [as before](#where-the-time-goes): 17 ms from 90% of the groups to the last, and a fixed tail of 23 where 10 would do. The hush, jurors and names have been varied, and none of them moves it.

### What went wrong

We meant to have 1,000 trials of the final code.
- A trace of 1,000 machines takes 40 s here, and four of them cost the first run.
- We began the new farm with the last one's secret and ports, before every host had stopped that. The old daemons met the new store, and it took ten minutes.
- One host, which lost 30% of all its time to its own host, was declared dead three times while 780,000 processes were launched or stopped. Twice both builds were up, and both lost it within a second. We then left it out.
- **Both farms collapsed once.** After such a death our script gave up, and interrupted all 78 other shots at once and closed their pipes. Calls to etcd went unanswered on both farms, whose coordinators shared three hosts.
  9c80b441 fell to 920 nodes and did not answer, and this version to 294. Neither had recovered after 80 s, when we killed them. Neither had the hush. We take the hosts' tunnels to have been swamped by 2,000 nodes, but did not show it, nor try it again.

## Not built

| | It would save | Why not |
|---|---|---|
| To go round a slow relay by one other | 17 packets for each such relay | Since [prefaces](prefaces.md), at most four relays are gone round. Another relay would cost a crossing, and a second silent one 120 ms |
| To store a status other than 0 while the last line is on its way | 2 crossings | The job would have ended before its output had arrived. `vp wait` could return while the line was not yet in the client's file, and a client that changed node could lose it unawares. A record that says "in doubt" until the client's node has amended it would mend both, but puts a false notice and a second commit on every Ctrl-C. We wrote no model or code for it |
| To store "130 unless told otherwise" at the key | 4 crossings and the sync | It needs no model. The first node dies just after it has told the client 130, or just before a trap would have given 3. The store is the same in both, so it is wrong in one |

## The cost of prefaces and names, with no fault

On 4,000 nodes, a Ctrl-C had become 12% slower than at 9c80b441, and the launch 9%. We counted instructions under Callgrind, in the simulator with 2,000 nodes.

| Millions of instructions | Before | Now | What changed |
|---|--:|--:|---|
| A Ctrl-C | 672 | 640 | Prefaces kept a table of every peer's incarnation, and a cursor for each peer in each line. They now look at incarnations once a view, and keep cursors only in long lines. An exit's report has no usage if there is none, and makes no set of nodes |
| A launch | 2,377 | 2,320 | For each waiting child, and at each of its three looks, a parent built sets of 4,081 bits. Siblings now share one. All of that is on the parents' nodes, which set a launch's pace |

We did not time these apart, nor apart from the hush. In a profile of 500 real daemons, prefaces were about 1% of a Ctrl-C and nothing else stood out, so at that size the loss did not show. One of 1,500 daemons on four crowded cores gave nothing.

    bench/main_job.py --vp build/bin/vp --nodes 4000 --artists 160 --trials 36

Three runs of each, in turn, on one virtual machine of 32 cores that ran nothing else. Every status was right. Times are medians, in ms.

| | 9c80b441 | 73d2f7c9 |
|---|---|---|
| Ctrl-C | 49.1, 41.8, 41.3 | 62.8, 42.6, 43.2 |
| Launch | 160, 138, 135 | 217, 144, 135 |
| Ctrl-C in mid-launch | 178, 126, 108 | 259, 108, 116 |
| Seconds that the machine waited for its host's processors | 98, 21, 2 | 609, 1, 1 |
| Processor seconds of the whole run | 3,048, 2,512, 2,427 | 3,538, 2,596, 2,683 |

The first pair says more of the host than of the builds. In the others **a Ctrl-C is still 3% slower,** and the whole run takes 7% more processor time, whose cause we have not found. The build from before these changes was not run beside them.

The review found that the membership thread's real-time priority costs 6% on a crowded machine. Both builds have it. It stays, since a farm with one node to a machine hardly pays that, and without it a starved node can lose its lease.
