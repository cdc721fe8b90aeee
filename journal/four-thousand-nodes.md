# Four thousand nodes

## The problem

A PID had 10 bits of origin, which allowed 1,020 nodes, and the largest studios have 4,000. An experiment with the cap lifted ([its patch](paths/scale-spike.patch)) showed what else would break.
On one machine of 32 cores a join settled in 581 ms and a death in 1,095, and with the default lease six kills led to 1,072 verdicts. With views changed in place and no sweep, it was 173 and 192 ms.

## The PID

A mutex has room for an owner of 30 bits.

| Split | Nodes | PIDs of an origin | |
|---|---|---|---|
| 10 + 20 | 1,020 | 1,048,576 | As it was |
| **12 + 18** | **4,080** | **262,144** | One user gets 235,929 of them, which is enough for a job of 200,000 |
| 13 + 17 | 8,160 | 131,072 | Tried: a parent failed at 117,964 children |
| 14 + 16, with blocks lent by the charter | 8,160 | Any number | Reasoned only. The origin becomes a look-up, and a fork may need etcd |

Ten bits were also hidden in waves' IDs, pipes' numbers, the prime by which detours step, the byte that an etcd member locks, and the time for which joiners gather. We missed the last at first, and it became four times shorter.
A birth overflowed after 524,288 views. It now wraps round, which is safe since nothing orders births and a number in use is never given out.

A stored job keeps its ID, which now reads as another origin's, often one that is no member. That origin's surrogate holds the reservation, as for any node that is down (`number-of-an-old-job-is-not-given-out-again`).

**A parent leaves a node that is running out** (`PidSupply`). To move it while it forks on would be a race, since a process runs until its destination has agreed, and load must fail no call. So its forks wait.
A parent of 64 or more leaves when a tenth is left, and any other only when none is. To choose the destination by the heartbeats' loads was rejected: they count residents, and a node's PIDs mostly live elsewhere. So it asks.
A shell that remembers more statuses than a node has PIDs moves in the same way, but never to a node whose numbers it remembers, or it would go to and fro for ever.

## What a view costs

| Cost at 4,000 nodes | Change | Now |
|---|---|---|
| Each node copied all members several times, and sorted them for the placer | Membership hands on only what changed, and the placer lists its peers when it next places | A few passes over two bytes a node. Closing the gap among the members, and the locks' list of neighbours, still touch them |
| The whole charter went to etcd | The store has a whole one and the changes since, until those are a sixteenth of it | Under a twenty-fifth of the bytes, over 300 deaths |
| Every node fetched a large change from its coordinator | The first 64 serve the rest, and a view admits at most 1,024 | With 1,000 joiners, simulated, the busiest node sends 8,159 of 263,934 datagrams |
| A grant carried two bitmaps of 511 bytes | Runs, or a bitmap if that is shorter. The crowded nodes are left out if it still would not fit | A few bytes for each suspect |

A key for each node would write least, but a transaction has at most 100 writes, and a view may change thousands. A joiner still reads the whole charter once, since it needs every member.

## What a death costs

`NODES=4000 client_test --gtest_filter='LargeFarm*'` simulates one node a machine with 160 shots, in 7 minutes and 13 GB. The usual run has 1,100 nodes and holds the same limits for each node.

| Messages | First death | Second | Third | A join |
|---|---|---|---|---|
| The barrier confirms every claim | 1,371,577 | | | |
| It takes the link's acknowledgement for a living origin | 27,383 | 27,416 | 29,807 | 14,553 |
| And orphans are told again only to new coordinators or witnesses | 26,708 | 25,629 | 25,867 | 10,101 |

We had believed that a death cost 27,000 once the sweep was gone. But that was measured on a third view, when the first had already confirmed every claim that the launches left. On a working farm every view is a first.
To confirm claims at leisure after a launch would only have moved the messages there. A claim that is known to have arrived is not marked as confirmed, since a confirmation also brings the waves that its tracker has in progress.

No muster was needed. Of the rest, 12,000 tell the coordinators that a node has no last words, and 8,000 are the barrier. Each dead origin whose PIDs live on adds several hundred claims to every later view, since its surrogate's term is the view.
So by extrapolation the limit of 30,000 is passed after about ten such deaths. Surrogates that are recorded in the charter would mend that, and are not built.

The test of crossings failed twice on the way, with 15. The second time we traced it: the simulated store's random delay was as long as two crossings. That delay is now a setting.

## On real daemons

`bench/main_job.py --nodes 4000 --artists 160 --mode views` at 2fb3e1ed, on a quiet machine of 32 cores, beside 3,180,000 processes.

| Run | Start | 1,000 nodes join at once | A join's view, in ms | A death's view, in ms |
|---|---|---|---|---|
| 1 | 13.3 s | 4.2 s | 108 to 142 | 178 to 188 |
| 2 | 12.1 s | 2.9 s | 98 to 120 | 150 to 205 |

Two deaths of ten took over the target of 200 ms. A third run had not ended when our limit of 130 s stopped it, and we do not know why. Three runs of the main job at that size, of 40 trials each, had not ended after 180 s.

## Why the main job did not end

It begins by launching 159 shots at once, which keeps 32 cores busy for over 20 s with 125 daemons waiting for each. The cluster never came out of that: after 45 s it had lost 539 healthy nodes.
300 nodes on 2 cores did not show it. Each row is one run at 1c6d9aaa.

| Guess | Trial | Result |
|---|---|---|
| The coordinators and etcd starve. etcd had refused 51,000 requests | Both at the highest priority | No better. They already have sessions of their own |
| Broadcasts round slow trackers, and checks of data paths, feed the load | Both off, and all waiting heartbeats read at once | The first verdict came after 8 s |
| It is the verdicts that feed it | A lease of 30 s | No verdict, and still no shot had launched after 45 s. Daemons stood still for up to 27 s. The kernel had 44 GB of slabs and 16 GB of page tables |
| It is only the launch | One shot after another | 25 s, with 0.8 GB of slabs, and Ctrl-C then took 39 to 83 ms |

We read that as two causes.

- **Probes filled the mailboxes.** A slow node is probed by each of its hundreds of callers. What did not fit went by a new socket, and a probe that overtakes data shows a loss, after which probes come every 30 ms.
  A probe for a mailbox that is behind is now dropped, and nobody complains of a path that is shared memory.
- **Every new socket took one lock of the whole machine's.** Our epoll set was inside Asio's, and Linux checks such a set for loops under a global mutex. Its holder waited for a processor like any other daemon. The sockets are now in Asio's own set.

That left 7 GB of slabs, and the first verdict still came after 9 s. A daemon that gets a 125th of a core takes 4 s for a step of 32 ms. In another run 1,200 daemons were queued for the locks of pages, whose holders were waiting for a processor.
So the cause under all these is the length of the kernel's queue. **A starved machine now lets two daemons for each core take turns** (`Turnstile`), and the rest sleep. With 300 nodes on 2 cores, stalls of over 100 ms fell from 1,197 to 42.
A longer lease for large local clusters would have hidden the verdicts and kept the stalls, in one of which a client gave up.

## The main job

With the turnstile, the 159 shots launch in 14 s, the longest stall is 0.5 s, and no node is lost. These are single runs of 100 trials on 32 cores, in ms. Every status was right.

| | Nodes | Ctrl-C: median | 99th percentile | In mid-launch | Launch |
|---|--:|--:|--:|--:|--:|
| 55201e85 | 1,000 | 21.4 | 25.0 | 35 | 67 |
| 55201e85 | 4,000 | 46.0 | 83.1 | 200 | 217 |

The larger run took 223 s. A second, at cfefaa17, had not ended when our limit of 270 s stopped it. Its virtual machine had waited 1,957 s for its host's processors, against 15 s in the first. We do not know whether it was only slow.

In one run of `--mode views` at 55201e85, five deaths took 173 to 197 ms and five joins 100 to 132. Nothing was changed to make a view cheaper, so that is under the limit by no more than the noise.

**The 99th percentile misses twice that at 1,000 nodes.** In a profile, a Ctrl-C and the work beside it took about 1.4 s of processor time, which is 44 ms of 32 cores, so the median is bound by the processors. The shot must be on at least 2,000 nodes, each of which wakes with cold caches,
four times as many moves are under way, and the sleeping farm alone takes a fifth of the machine. The profile is flat: switching and waking are 13%, and no function of ours has 4%. We did not find what the slowest trials wait for.

## The same, three times

5b4ec642, with the two sizes in turn on one machine of 32 cores, and 100 trials each. Every status was right. Times are in ms.

| Nodes | Ctrl-C: median | 99th percentile | Launch | The whole run, s | Waited for the host's processors, s |
|--:|---|---|---|---|---|
| 1,000 | 21.9, 20.8, 20.9 | 27.0, 25.6, 26.2 | 69, 66, 66 | 104, 101, 101 | 3, 1, 2 |
| 4,000 | 45.1, 42.4, **74.8** | 53.7, 50.6, **310** | 208, 195, 453 | 213, 204, 308 | 3, 3, **1,017** |

So the run that had not ended after 270 s was most likely only slow: one that waited half as long for its host took 308 s. In that run's eight slowest Ctrl-Cs, the host had taken 25 to 40% of the processors' time.
In the other two the ratio was 1.99 and 1.98, and the cores were four fifths busy during a Ctrl-C. The shot was on 3,050 nodes, where 2,000 would do, which led to [a plan for each launch](placement.md#one-plan-for-a-large-launch).

With that plan (76648d68), measured in the same way in a later sitting, the ratios were 1.39, 1.49 and 1.66. The two builds were not run in turn.

| Nodes | Ctrl-C: median | 99th percentile | Launch | The whole run, s | Waited for the host's processors, s |
|--:|---|---|---|---|---|
| 1,000 | 21.2, 19.3, 18.7 | 31.5, 26.9, 23.9 | 69, 64, 63 | 104, 99, 98 | 32, 11, 1 |
| 4,000 | 36.0, 34.2, 34.7 | 43.8, 40.0, 39.7 | 125, 118, 117 | 190, 180, 179 | 12, 4, 3 |
