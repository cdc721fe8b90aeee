# One roll call for each view, and what else a slow farm must not do

## The problem

The campaign at 4,000 nodes (`campaign.py run largest`, seed 6103, 32 cores and 125 GiB) stopped answering 40 s after the first fault, as a tenth of the nodes crashed.
It never recovered. The load average reached 4,000, and after 7.5 minutes the machine ran out of memory, with 23 MiB in each daemon and 4 MiB of page tables.

A review counted what one fault costs, on loaded nodes. Cells give the farm's processor seconds, and its messages.

| Nodes | 250 | 500 | 1,000 | 2,000 |
|---|--:|--:|--:|--:|
| A silent node | 0.26 / 4,900 | 0.45 / 3,400 | 0.97 / 6,100 | 2.4 / 11,900 |
| The same, while another is paused | 0.51 / 11,200 | 0.99 / 16,600 | 2.0 / 26,000 | 4.3 / 64,000 |

With a fault each second some node is always silent, so no view settles, and each waiting tracker mustered the whole farm by itself. So did each new node: a rack's return cost N².
Each death also left orphans, whose nodes then woke 20 times a second for good.

The review's prototypes ([the patch](paths/fault-cost-prototypes.patch)) ran on 1,000 loaded nodes and 6 cores with TLS, through 30 deaths:

| | Processor, s | Messages, millions | Until calm, s |
|---|--:|--:|--:|
| As it was | 277, 254 | 1.03, 1.01 | 63, 60 |
| Later probes for upkeep, alone | 260 | 0.95 | 58 |
| One roll call, alone | 135 | 0.43 | 35 |
| Both, with no poll for orphans and no `HasNoLastWords` | 89, 72 | 0.35, 0.32 | 35, 35 |

At 4,000 nodes all of them together only put the collapse off, from 40 s to 190 s.

## What we built

**The marshal.** A coordinator calls the members for all who await a muster. An answer names the nodes that have yet to acknowledge something of the member's, and counts for all the others.
- The prototype's tracker called the named members after the report. One of those may have fallen silent by then, which adds a verdict, and a new surrogate is named by hundreds. So a member also answers those that it names, unasked, if they are four at most.
  With a limit of 64, a busy farm sent ten such answers for each call.
- A member has one call to answer at a time. One that is behind then does no work for views that it will skip.
- The model (`settle.pml`, `MARSHAL`) found that an answer must not count before the tracker has that answer's view. A member that skips to a view in which the origin is back claims to the origin, and has nothing on its way to the surrogate.
  Post gives that rule, since the report is sent in that view or a later one. The search `report_in_old_view` keeps the counterexample.
- The price: if the marshal falls silent, another calls everybody again, and may wait for one more verdict.
- We did not build a tree. The marshal sends 4,000 calls for a view, as the first coordinator already sends 4,000 datagrams.

**Last words use the muster.** A gateway whose client had reconnected held a muster of its own after every death, until a view settled. The review had not counted that.
`HasNoLastWords` goes to one coordinator, not three. We kept it, since without it word of an old death waits for a node that has fallen silent since.

**The search for lost first processes follows leads.** It asks their trackers, and the hosts that those name. Only a process that is not there makes it ask everybody.

**Orphans are reviewed at the end of a turn.** The review proposed an event for each way in which an orphan becomes a need. There are eight, and a missed one would hide a lost need. But all happen in turns.

**The whole farm has one ration of broadcasts.** This was found by reading. A signal whose tracker was 120 ms late went to every node, with no limit at all. So did a search for a PID, with a limit for each node: one a second, which on 4,000 nodes allows 16 million messages a second.
When the farm is slow every tracker is late. Every node hears every broadcast, so each can count the farm's with no further message.

**Upkeep carries no preface.** The barrier's messages, searches and the leaders' search told every node of every signal and listing under way. Each node then kept it, subscribed to its end, and asked its tracker to adopt it at the next death.

**A listing goes round only a relay that is a suspect or dead,** and stops when its client has gone. The review's three lines went round all relays if any node was a suspect, which on 4,000 nodes is always.
And with no suspect they never did, so a listing whose relay had died hung for good: the simulator showed it in 16 of 1,600 runs.

**A job is closed once.** When a job's first process had gone, its tracker told all its nodes again in every view. A shot whose first node has died can run on for minutes, on thousands of nodes.

**`vp jobs` takes a roll of each job** while some node is a suspect. It used to list each job whole, and then ask every node of the farm for each.

**A queue forgets the killed.** Each grant passed over all that a Ctrl-C had killed, until their slices came, and the matcher kept granting. They now leave the line when they are first passed over. The same holds for the stopped.
The matcher's mean age of needs, which read every booking twice a second, is a running sum.

**The turnstile hands its places on.** With all of the above, 1,000 nodes on 6 cores still had not launched their shots after 120 s, with no fault at all.
Nearly the whole profile was nodes waking to try the turnstile: 80,000 tries a second, however few the cores. With places handed on, the same launch took about 20 s.
- At first any node that had to wait kept the turnstile in force, as before. With a strict line somebody always waits, and each turn then costs a second wake-up. See the turnover below.
  Now only a wait of 150 ms keeps it in force.

## Figures

The host was busy with other work for all runs of 1,000 nodes or fewer, so only their counts are exact.

| By itself | 9c80b441 | Now |
|---|--:|--:|
| Ctrl-C of 199,000 queued frames | 47 s | Under 4 s, in 21 runs of 21 |
| A second Ctrl-C beside a paused node | At its verdict | 235 to 249 ms |

`bench/fault_cost.py`, in messages for each node. In most runs one or two recorders were full, so both columns are a little low. 2,000 nodes were not run.

| | Nodes | 9c80b441 | Now |
|---|--:|--:|--:|
| A silent node | 250 | 17.1 | 17.8 |
| | 1,000 | 5.9 | 4.3 |
| The same, while another is paused | 250 | 35.7, 32.6 | 19.2, 21.6 |
| | 1,000 | 14.7, 23.0 | 7.4, 7.6 |

Six of those are every node's: a call, two answers, two for the barrier and `HasNoLastWords`. The rest follows from what the dead node held, and so weighs more among 250.
The other changes were made together, and their gains were not measured apart.

**Campaigns on 6 cores,** with 800 processes a node, 4 clients, no hostile neighbour and the largest campaign's rate of faults for 150 s. At 800 nodes (seed 11) and 1,000 (seed 12) every check held, and the daemons' memory grew by about a tenth.
With 12 clients and a neighbour, 1,000 nodes were too slow to end a job of each kind in 120 s, before any fault.

**Turnover on 4,000 nodes** (`main_job.py --nodes 4000 --artists 160 --mode turnover --every 1`), in ms.

| | Shots | Ctrl-C: median | Worst | Launch: median | `vp ps`: 90th percentile |
|---|--:|--:|--:|--:|--:|
| 9c80b441, three runs | 110 | 117, 113, 119 | 7,008, 6,842, 3,878 | 171, 138, 130 | 185, 116, 120 |
| e70cc9be, in turn with those | | **No run had ended after 215 s,** with 30 cores busy | | | |
| 9c80b441, three shorter runs | 68 | 39, 113, 113 | 3,015, 6,912, 6,530 | 139, 139, 130 | 70, 71, 179 |
| e37e696b, with the turnstile's last change, in turn with those | | **No run had ended after 120 s,** with 30 cores busy | | | |
| e70cc9be with that change, one run on another machine | 23 | 34 | 7,064 | 103 | 19 |
| 9c80b441, three runs of 25 s, the first on a busy host | 48 | 2,710, 32, 113 | 7,270, 6,923, 3,710 | 200, 222, 143 | |
| e2ba609e, which also mends `sleep`, in turn with those | 49 | 31, 67, 30 | 6,946, 6,810, 7,216 | 87, 97, 102 | |

On that other machine e70cc9be used 22 cores where the last row used 13, for the same messages, and once stood still for 27 s. From that one pair we took the turnstile for the cause of the runs that did not end. The next three showed that it was not the only one.
**Both builds had another fault:** if `vp`'s folder was not on `PATH`, every `sleep` searched `PATH` through an agent. It was not on `PATH` in the six runs that did not end, and it was in all the other runs on this page, the campaigns included.
With that mended, three runs of three ended, with `late` 0 and no other statuses. With no faults, on 1,000 nodes and in the same runs, Ctrl-C's median was 19.9, 20.6 and 19.1 against 21.2, 20.4 and 19.0, and the launch's 69.5, 69.5 and 65.7 against 68.8, 67.9 and 62.9.
The worst Ctrl-C needs [named hand-offs](named-hand-offs.md).

## The campaign on 4,000 nodes still failed

One run of e70cc9be, on seed 65104, so without the turnstile's last change. It had the usual rate of faults, planned for 300 s and not 600, and [counters](paths/count-messages.patch) that cost 7% at the end.

| Seconds of faults | A call's median | Memory in use | `Wave` messages a second |
|---|--:|--:|--:|
| 0 to 100 | 0.02 to 0.17 s | 34 to 39 GiB | 0.06 to 0.4 million |
| To 170, with a tenth crashed, and then two coordinators cut off | 0.14 to 0.29 s | 46 GiB | Up to 1.2 million |
| To 240, after a coordinator and etcd's leader, and a stall | 0.7 to 31 s | 52 GiB | 1 to 3 million |
| To 280, after a tenth were cut off | Hardly any ended | 71 GiB, and rising | 6 to 9 million |

We stopped it there, so no promise was judged. Musters and searches stayed near 10,000 messages a second.

**What grows is the preface.** A node tells each peer of every wave that it knows to be under way, ahead of almost any message. When waves last for seconds, every node learns them all, and W waves cost W messages for each pair of nodes that speak.
That slows the farm, so waves last longer and W rises. At the end nine messages in ten were `Wave`. The larger packets overflow mailboxes into sockets, of which there were 1.2 million, and into far shelves, which took 12 GiB of page tables.
- `AdoptWave` and `Visit` had the most ahead of them. At each death every node that knows of a signal asks its tracker to adopt it, and each such request told that tracker of all the others. It now has no preface. That was checked in the simulator, and not at this size.
- A flood's second round goes from one node to all 4,000, each with every wave.
- `Bearing` leaves out only other jobs' job-wide waves, and most messages have none. Once a process signals anybody, all job-wide signals on its node cross jobs too, and are told again to every peer.

[What followed](prefaces.md) kept each wave among the nodes of its job.

**Not built.** Later probes for upkeep: they gained nothing alone, and probes were a fiftieth of the messages at the end. Listings in pages: see [chance-6601](bugs/chance-6601.md).
