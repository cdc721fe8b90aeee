# The main job with each node a machine of its own

**The questions for separate hosts.** On one machine a packet costs a few microseconds and never waits for a network, so it cannot say how long a Ctrl-C takes on a farm.

1. On 10 hosts: does it help to delay TCP's acknowledgements, and where does a launch of real programs wait?
2. On 40 hosts: are Ctrl-C and the launch twice as fast as at 2262ee74, and how far are they from the bare network?
3. On 40 hosts, since the grid begins at 257 machines and the first node's load grows with them: where does a [planned launch](placement.md) wait, and does it help to hold packets back so that they share writes?
4. On 40 hosts, for the release: what are 0.3.0's figures beside 2262ee74's and Erlang's, and what would those hosts need for the real programs with no vproc?

## On 10 hosts

280 nodes at -O1, shots of 5,600 workers, and no other load. One run of 21 trials each.

**Delayed acknowledgements gained nothing that we could see.** An idle TCP connection acknowledges each segment at once, so we hoped to halve the packets with `TCP_QUICKACK` off ([the patch](paths/delayed-tcp-acks.patch)).

| | Segments sent by the first host | Ctrl-C, median | Worst | Launch |
|---|--:|--:|--:|--:|
| As it is | 343,000 | 50 ms | 103 ms | 104 ms |
| Delayed | 325,000 | 47 ms | 132 ms | 115 ms |

## On 40 hosts

1,000 nodes beside 780,000 processes, in one sitting and in this order. Times are in ms. A round trip took 2.5 at the start and 3.3 at the end, and the bare network was far slower than in earlier sittings.
After the first run had failed, we used the benchmark's own shots, moves and checks from a shorter script, which printed each trial. It left out the Ctrl-Cs in mid-launch, and did not stop the other shots at the end, though it checked that they still ran.
Every status of a timed shot was right.

| | Trials | Ctrl-C: median | worst | Launch | Through the client's host (12 trials): Ctrl-C | launch | Real programs, no moves (3 trials): Ctrl-C | launch |
|---|--:|--:|--:|--:|--:|--:|---|---|
| The bare network | 300 | 26 | 133 | | | | | |
| 6f9cdc2b | [Failed](#a-farm-that-did-not-recover) | | | | | | | |
| 6f9cdc2b | 34 | 79 | 163 | 234 | 60 | 160 | 383, 494, 541 | 1,859, 1,865, 2,039 |
| 2262ee74 | 34 | 144 | 296 | 248 | 151 | 251 | 334, 393, 492 | 1,196, 1,207, 1,400 |
| 6f9cdc2b | 34 | 66 | 130 | 193 | 50 | 168 | 147, 190, 221 | 1,167, 1,419, 1,775 |
| 2262ee74 | The other shots had not launched after 115 s | | | | | | | |
| The bare network | 300 | 29 | 75 | | | | | |
| f1b3fd16 | 100 | 74 | 154 | 205 | 66 | 186 | 349, 413, 767 | 2,193, 2,220, 2,474 |

The other 39 shots launched together in 4.2 to 5.0 s, against 21 s in the old build's one good run. So the comparison rests on that one run, where we had meant to have three.

**Ctrl-C.** [Twelve crossings](fewer-packets.md) are 15 to 20 ms here, and the bare network's pattern takes 26 to 29. We are at 2.6 times that, and were at about 5. We did not trace the rest. A host's 25 nodes share 4 cores with its tunnel, and each step waits for the slowest host.

**The launch** has as many crossings as before, which are 26 to 35 ms, and half the packets. It gained 6 to 22%. Its first node still handles 4,300 packets, which we take for the limit, without a profile.

**Real programs.** A host starts 425 on 4 cores. In a profile on 10 hosts, which includes the stops and moves, the programs themselves had 15% of the busy time, the agents about 40%, their helpers 10% (most of it compiling the seccomp filter) and the daemons 18%.
So the roofline is about a seventh of the time. Each node also starts an agent for only 17 programs, which a machine with one node would not. No design was tried for this. The launch is slower than it was;
we suspect the comparison of each machine's files with the model's, and did not separate it. A zygote that already has the filter, and agents started ahead, are the next things to try.

**Other shapes,** in the second good run, with 3 trials each. `shot.sh` launched in 181 and stopped in 47.5, which was well under its median in that run. Against 66, only `fed.sh` would miss its limit for Ctrl-C. Nothing was tried for them.

| | flat | list | nested | chatty | fed | logged |
|---|--:|--:|--:|--:|--:|--:|
| Launch | 414 | 610 | 179 | 176 | 350 | 214 |
| Ctrl-C | 101 | 159 | 99 | 123 | 134 | 101 |

## A farm that did not recover

About 145 s into the first run, the client's host stopped being heard, and its 25 nodes were declared dead. We do not know why. That is about when the benchmark begins to stop the other shots, which no later run did.
The nodes joined again after 25 s. But ten minutes later the median host was 92% busy, a host had 27,000 TCP sockets, which is one from each of its nodes to every other, and there had been more verdicts. `vp nodes` did not answer within 3 s.

Work that silence caused kept up the load that caused the silence. [That is mended](overload.md). The old build's second run may have met the same, but we did not look.

That storm has since been [mended](overload.md).

## With a plan for each launch

A short sitting at -O1, to see where the time goes once [the tracker deals the nodes](placement.md#one-plan-for-a-large-launch). The bare network took 24 ms, and a round trip 2.5.

**Why the first run above had failed.** By the logs, the client's host, which also had two coordinators, could still send for 12 s before its verdict, but its handshakes timed out. In the simulator the largest other shot's Ctrl-C is only three times the main job's.
So we read it as a congested host and then that storm, and did not reproduce the first step. In this sitting, still without the storm's mend, all 39 other shots stopped in turn, and later all 40 at once in 464 ms.

**Holding packets back gained nothing that we could see.** One build changed variant by the clock ([the patch](paths/shared-writes.patch)). Each had 20 trials; these are quartiles in ms.

| | Launch | Ctrl-C |
|---|---|---|
| Plots | 132, 148, 173 | 41, 56, 65 |
| And `Landed` waits for them, as in all below. It cannot affect a Ctrl-C, so that column shows the noise | 135, 144, 164 | 41, 47, 54 |
| Packets through a corner share one write every 2 ms, and acknowledgements every 25 | 129, 143, 162 | 37, 43, 46 |
| Every 5 ms | 130, 151, 182 | 36, 45, 52 |
| Every 2 ms, and leaders' exits go through corners too | 143, 158, 183 | 44, 52, 55 |

**A Ctrl-C of 47 ms,** by its trace. Nine groups in ten had ended after 10 ms, and the first node had their exits by 16. The last few each waited until 28 ms for the same late packets, which we put down to one host, as in the bare network's own 24.
Then the last line took 3 ms, the commit 8 and the prompt 5. A second, of 60, waited until 43 ms for one report. So the roofline on these hosts is the bare network and a tail of 13 to 16 ms, which the promises need.

**A launch of 128 ms.** 17 pass in the client, which starts and makes a TLS connection. The job's record takes 12, and its first agent 10 more. The first process forks and places 300 leaders in 21.
The largest leader has forked its 3,200 workers by 12 ms after that, and the plots leave 8 later. In the last 48 that leader places its workers, which is 24 ms of work, while the first node takes in 700 batches.
So only the last part still depends on the number of packets. To answer small families early would not help, since the largest leader's path is about as long.

**Other shapes** each add a round that waits for the slowest host, and brings 600 packets to the first node. `kill 0` returns only when its wave has been answered, which took 22 ms. A job that leaves orphans ends only when each node has said that it has none, which took 21.
`chatty.sh` has lines from every node. `list.sh`'s one parent was busy for 67 ms of 118, and its profile is flat.

| Tried for them | Result |
|---|---|
| A parent that has ended stops looking for a child whose exit has come | Kept. `fed.sh`'s Ctrl-C went from 79,000 messages to 56,000, simulated |
| `kill` refuses all ended children at once ([a bug](bugs/shell-960.md)) | Kept. It saves a turn that took 20 ms in `list.sh`'s trace, and came too late to be timed |
| Shared writes, as above | No gain in 4 to 10 trials of each |
| A child that ends before it hears of its parent's end is not counted as an orphan | Not built. It would save the last round for `list.sh` and `logged.sh` only, and a mistake would end a job early |

A move that a Ctrl-C puts off is now sent back lazily. In the traces such moves were asked for again up to eight times, each through the first node. Its gain was not measured by itself.

## Three runs of each

76648d68 and 2262ee74 at -O2, in one sitting and in this order. Each run had the benchmark's main mode, and then, beside the same other shots, 100 trials through the client's host and 5 of real programs with no moves.
For the old build the other shots were launched one at a time, and were checked to be running at the end but not stopped. Every status was right. Cells are the median and the 99th percentile, in ms.

| | Ctrl-C | In mid-launch | Launch | Through the client's host: Ctrl-C | launch | Real programs: Ctrl-C | launch | The bare network, after it (17 / 35 before all) |
|---|---|--:|---|---|---|--:|--:|---|
| New | 38 / 65 | 66 | 133 / 200 | 37 / 80 | 107 / 195 | 178 | 2,191 | 18 / 67 |
| Old | 106 / 237 | 145 | 171 / 350 | 86 / 232 | 146 / 247 | 249 | 1,937 | 24 / 63 |
| New | 46 / 110 | 67 | 139 / 272 | 31 / 54 | 102 / 153 | 179 | 2,085 | 16 / 40 |
| Old | 65 / 115 | 111 | 127 / 215 | 63 / 113 | 109 / 184 | 215 | 1,822 | 11 / 21 |
| New | 41 / 83 | 55 | 133 / 209 | 31 / 71 | 101 / 162 | 186 | 1,703 | 10 / 21 |
| Old | 56 / 104 | 98 | 126 / 213 | 72 / 134 | 124 / 190 | 263 | 2,425 | 13 / 25 |
| Erlang | 89 / 169 | | | | | | | 17 / 144 |
| New, by the unchanged benchmark | 47 / 92 | 79 | 142 / 296 | | | | | |

**Ctrl-C is not halved,** except at the median through the client's host. The old build suffers far more from a bad network, so the ratio was 0.35 in the first pair and 0.73 in the last. Half of its 65 would be 33, and the bare network with our fixed tail is 23 to 40.
What is left to remove is that tail: the client's acknowledgement of the last line, and the commit.

**The launch gained nothing** against 2262ee74, with under a third of the packets. So we were wrong to take the first node's packets for its limit: that holds only on a bad network. By the trace above, 80 of 128 ms are steps in sequence before any worker is placed.
The old build did not wait for a plan, which costs about 8 ms after the largest leader has forked, and up to 35 for the first leaders. We did not separate that from the checks of shared folders that have been added since.
The aim of 76 ms is less than those steps take. It would need the leaders to be placed while the job's record is stored, and the largest family to be forked on several nodes. Neither was built.

**Real programs** are bound by the hosts' processors. In a profile of all 40 during the third new run, each was over a third busy for about a second, and the slowest or fullest were saturated for 1.5 s. On one, the agents had half of the busy time, three quarters of it in the kernel, and the programs a sixth.

**The shapes** all met their limits in one run of 9 trials, beside the other shots. But the main job's Ctrl-C took 51 ms in that run. Against its usual 41, `chatty.sh` would be at 2.5, and `list.sh`'s launch at 3.1.

| | shot | flat | list | nested | chatty | fed | logged |
|---|--:|--:|--:|--:|--:|--:|--:|
| Launch | 147 | 395 | 408 | 101 | 132 | 158 | 170 |
| Ctrl-C | 51 | 92 | 120 | 67 | 101 | 79 | 73 |

**The farm now recovers.** While two clients each launched and stopped 40 shots at once, we cut the first host off for 12 s, with its two coordinators and its etcd member. Its 25 nodes had their verdict within 9 s, and no other was lost. All were back a second after the cut ended.
A host's sockets went from 8,100 to at most 10,600, and the main job's Ctrl-C then took 46 ms. We did this once. For the 50 s that we went on watching, there was a new view every 3 s with the same members. [That is mended](bugs/membership-960.md).

## The release

b3a40e31, which has [three more changes](costs-of-a-farm.md), and 2262ee74 at -O2, in one sitting and in this order. Each run had the benchmark's main mode with 100 trials, and then, beside the same other shots, 33 through the client's host (100 in the first run),
and 5 of real programs with no moves. The old build launched the other shots one at a time. Both stopped them at the end, and every status was right. Cells are the median and the 99th percentile, in ms.

| | Ctrl-C | In mid-launch | Launch | Through the client's host: Ctrl-C | launch | Real programs: Ctrl-C | launch | The bare network, after it |
|---|---|--:|---|--:|--:|--:|--:|---|
| Old | 158 / 369 | 250 | 274 / 534 | 105 | 177 | 417 | 1,562 | 22 / 46 |
| Erlang | 150 / 1,133 | | 652 / 2,484 | | | | | 30 / 106 |
| New | 63 / 122 | 110 | 160 / 272 | 57 | 132 | 301 | 1,204 | 23 / 46 |
| Old | 217 / 684 | 360 | 354 / 781 | 151 | 312 | 534 | 2,281 | 26 / 121 |
| New | 79 / 343 | 100 | 202 / 698 | 54 | 148 | 558 | 1,710 | 27 / 107 |
| Old | 141 / 638 | 200 | 229 / 943 | 129 | 223 | 531 | 1,746 | 25 / 41 |
| New | 68 / 412 | 117 | 190 / 578 | 65 | 150 | 344 | 1,350 | 26 / 57 |

**These hosts were much worse than the last sitting's,** and the old build suffers more from that. So the better ratios do not show what the three changes gained, and the worse times do not show a loss. 76648d68 was not run beside them.

**Ctrl-C's 99th percentile misses half.** Its roofline is the bare network's own, 41 to 121, and our fixed tail of about 15. One round of the bare network took 282 ms, so hosts did stall for about as long as our worst trials. We did not trace those.
A wave that has had no answer for 120 ms also goes round its relays, which is some 500 more packets from the first node just when the network is slow. A longer patience would cost every Ctrl-C that meets a silent relay, so we did not try it.

**Real programs miss half.** With no vproc, most hosts started their 424 programs in 80 to 150 ms and killed them in about 15. The slowest took 234 and 51, and the fullest host has about 1.4 shares.
So the roofline is 250 to 350 ms for the launch, and vproc needs [3.4 times the programs' own processor time](costs-of-a-farm.md#where-the-rest-goes), which accounts for most of the 1,350.
In a stop, agents and daemons add about 105 ms of processor time for each share. That explains under half of the 344, and we did not find the rest.

**The shapes,** as ratios to `shot.sh` in each new run, with 5 trials each. `fed.sh` and `logged.sh` miss in the middle run, and every shape missed in one.

| | flat | list | nested | chatty | fed | logged |
|---|---|---|---|---|---|---|
| Launch | 2.9, 1.7, 2.0 | 4.1, 2.7, 2.3 | 1.0, 0.7, 0.9 | 1.2, 1.3, 1.1 | 1.4, 2.2, 1.5 | 1.7, 1.2, 1.2 |
| Ctrl-C | 3.1, 1.8, 2.2 | 3.5, 2.7, 1.9 | 1.9, 2.5, 1.8 | 2.5, 1.96, 1.8 | 2.04, 1.9, 2.2 | 2.4, 2.3, 1.8 |

Both have [a further round](#with-a-plan-for-each-launch) that waits for the slowest host.
