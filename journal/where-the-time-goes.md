# Where the main job's time goes

**The problem.** Before anything is made faster, we need to know whether the nodes are busy, late or waiting, and how far the hardware's limit is.

    bench/main_job.py --vp build/bin/vp --mode phases --nodes 4000 --artists 160 --trials 34    # as root, with perf
    cc -O2 -o wakeups bench/peers/wakeups.c && ./wakeups 2300 300 11 /tmp/statuses

This is the code of 9c80b441, on one virtual machine of 32 AMD EPYC cores with Linux 6.18: 4,000 nodes, 3.2 million processes, 12,000 moves a minute, and no faults. The shot is on 2,362 nodes. Every status was right.
There were three runs, in turn with three of the floor. The first waited 870 s for its host's processors, and the others 14 and 6. Times are in ms.

## Beside the limit

| | Median, in each run | Worst of 34 | The limit | Times the limit |
|---|---|---|--:|--:|
| Ctrl-C to the prompt | 49.9, 46.4, 45.7 | 60.7, 52.8, 53.6 | 4.3 | **11** |
| Launch | 188, 147, 145 | 374, 193, 188 | 4.3 | **34** |

**The limit is measured.** `wakeups.c` has a sleeping process for each of 2,300 nodes. They are woken through relays, report to 300 leaders and those to the first process, which syncs one status to disk. That took 7.07, 4.28 and 4.29, of which the disk was 0.5.
A launch needs the same wake-ups and one sync, so it has the same floor. With the 2,000 nodes that the benchmark would accept, it is 4.0.
It leaves out all work for each worker, the farm's other load, etcd's second copy, and the start and exit of `vp`. So nothing can beat it, and it is not shown that anything could reach it.

## The phases

Each figure is the middle run's median of five traced trials, from the start of `vp run` or from the key.

| Phase | Counted over | Half | 90% | The last | Long tail |
|---|---|--:|--:|--:|--:|
| Launch: the script's first line | | | | 12.9 | |
| A node has its last worker | Nodes | 80.6 | 107.3 | 121.7 | 14 |
| A worker's line is at the client | Workers | 112.5 | 129.1 | 139.8 | 11 |
| Ctrl-C: the signal reaches a node | Nodes | 13.1 | 24.3 | 38.7 | 14 |
| A node has sent its last exit | Nodes with no parent | 14.7 | 25.1 | 32.5 | 7 |
| A group's statuses are collected, and its line is at the client | Groups | 28.6 | 32.3 | 38.5 | 6 |
| The job's status is stored | | | | 41.0 | |
| The prompt | | | | 43.2 | |

| One request | Median | 99th percentile, in each run |
|---|--:|---|
| A batch from one node to another, during a Ctrl-C (about 6,400) | 3.0 | 22.2, 20.8, 19.4 |
| `vp kill -s 0 PID`, with the start of `vp` (300) | 10.9 | 32.9, 15.1, 18.5 |
| `vp ps --pid PID`, likewise | 10.9 | 29.1, 15.3, 17.8 |

## What the cores did, up to the 90%

These are five further trials under `perf`, which slows them by about a sixth. The spans end when 90% of the workers' or groups' lines have come.

| Share of 32 cores | Launch, 135 ms | Ctrl-C, 38 ms | The farm and its moves, before the key |
|---|--:|--:|--:|
| Daemons, computing | 45% | 65% | 16% |
| Sending and receiving, in the kernel | 8% | 13% | 4% |
| Going to sleep and waking | 7% | 10% | 3% |
| The rest of the kernel | 5% | 5% | 2% |
| Disk | 0.1% | 0 | 0 |
| etcd, `vp` and the benchmark | 1% | 1% | 0.3% |
| Idle | 35% | 6% | 76% |

By the scheduler's accounts, a Ctrl-C adds 27 to 29 s of waiting for a core, over all the daemons. That is 12 ms for each of the shot's nodes, which computes for under 0.5 ms.

## Why the last were last

- **The signal: waiting for a core.** The last tenth of the nodes had been sent it by 13 ms, at the median, and it then lay for 15 ms in their mailboxes. The machine was 94% busy. No node was slower, and there was no fault.
- **The statuses: more work, and waiting for others.** The last group was the largest, of 3,283 workers, or in one run the second, of 1,568. The last tenth had about 100 workers each, and the typical group 21. A group waits for the slowest of its nodes.
- **The prompt: a fixed 5 ms,** of which the commit is 2.
- **The launch: one node's work.** The node of the largest group's leader computed for 70 to 84 ms, while a third of the cores were idle.

So a Ctrl-C is bound by the processors, at 57 µs for each worker, and gains only if each node has less to do. A quarter of that is the farm's own load. The launch gains first if its widest parent's forks are cheaper or are shared out.

[The same for 40 hosts](hushed-ctrl-c.md#where-the-time-goes) has its own table.

## What was not measured

- One machine stands for 4,000, so there is no network, and "waiting for a core" would not exist on a real farm. [Forty hosts](scattered-farm.md) have other tails.
- A run has 34 trials, which give no 99th percentile of Ctrl-C. Nothing was measured while nodes fail, or with real programs.
- An event has the time at which its turn began, and a message is taken to arrive with the next batch from its sender. Turns under 0.2 ms have no length.
- The signal also goes ahead of other messages, so its row has about 100 nodes that the launch did not use. The recorders do not say which have a worker. That may be why its last node is later than the last exit.
- The wait for cores is a difference between two spans with moves, and includes what follows the prompt. Packing messages, and copying them to a mailbox, count as computing. Idle time is what is left over.

## After prefaces and named hand-offs

The question: do they slow a shot that meets no fault, or is the machine slower?
Three runs in this order, on one such machine. The new build still had the [fresh mappings](prefaces.md#mapping-the-far-shelves-afresh-was-taken-out), and this version's other changes. Every status was right. Times are in ms.

| | New | 9c80b441 | New |
|---|--:|--:|--:|
| Seconds that the machine waited for its host's processors | 49 | 15 | 7 |
| Ctrl-C to the prompt: median | 75.8 | 45.5 | 53.6 |
| The worst of 34 | 141.6 | 59.1 | 67.9 |
| Launch: median | 230 | 141 | 165 |
| The signal has reached 90% of the nodes | 40.3 | 24.2 | 29.0 |
| Half of the groups are collected | 55.5 | 27.3 | 38.9 |
| The daemons' computing in a Ctrl-C, up to the 90% | 1,131 | 872 | 1,070 |
| The widest parent's node, in a launch | 117 | 47 | 69 |

**Without faults, it is slower.** Even in the quietest run, Ctrl-C and the launch take a sixth longer. The daemons compute a quarter more in a Ctrl-C, which is bound by the processors, and sending costs the same.
We have no profile by function, so the cause is not known. Prefaces and the withdrawal of names are the first suspects. [While nodes fail](named-hand-offs.md#what-it-gained), the same Ctrl-C takes under half as long as before.
