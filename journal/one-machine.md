# A thousand nodes on one machine: where the time went

The figures are medians from an otherwise idle 32-core virtual machine (AMD EPYC), with 1,000 nodes and 780,000 other processes, in ms.
Each is one run of 15 or 24 trials, and equal builds differed by up to 2 ms for Ctrl-C and 10 ms for a launch. [baseline.md](baseline.md) has
the sum of all this, measured alternately. We first tried to tune on a busy machine, and its timings were useless.

**How we looked.** Every node logged each turn's start, end and packets to a mapped file, and we laid one trial's turns side by side.
In a launch the job's first node was busy from start to end, nearly all of it in *sending*: it accepts 900 connections, and wakes every node
twice. A Ctrl-C had two halves: about 11 ms with all cores busy, and then a serial tail of the largest group's leader (6 ms), the commit to
etcd (4 ms) and the exit of `vp`. The profile of the first half is flat: 435 ms of processor time, three quarters of it in user space, and no
function above 6%. Each daemon wakes with cold caches, does 20 processes' worth, and sleeps.

## Sockets or shared memory

| Between nodes of one machine | Launch | Ctrl-C | In mid-launch |
|---|---|---|---|
| Unix sockets, connected on demand (the baseline's way, `3fd4f9a`) | 164 | 25 | 47 |
| **Mailboxes in shared memory** | 93, 99 | 24, 24 | 53, 54 |

We expected Ctrl-C to halve. It did not: its links were already warm from the launch, and waking a process costs the same either way. What
mailboxes remove is connecting, and writing to a node that is already awake. They cost 512 KiB a node, and do nothing for nodes on different
machines. Sockets stay, for packets over 16 KiB and for a full mailbox.

The usual ring with many writers was no good: a writer that is paused between reserving and filling its slot blocks the reader, and we promise
that pausing a node harms no other. Writers take cells from a bitmap instead, and `Links` restores the order.

## Who wakes the sleepers

A wake-up costs the waker about 14 µs, so answering 700 nodes took the job's first node 10 ms.

| | Launch | Ctrl-C | In mid-launch |
|---|---|---|---|
| The writer wakes them all | 95, 91 | 25.1, 25.1 | 60, 52 |
| **It wakes one in 32, and they the rest** | 86, 83 | 25.5, 23.6 | 52, 51 |

## The kernel's scheduler

| The daemons run as | Launch | Ctrl-C | In mid-launch |
|---|---|---|---|
| A session each, ordinary policy | 134 | 26 | 73 |
| A session each, `SCHED_BATCH` | 119 | 24 | 65 |
| One session, ordinary policy | 117 | 25 | 63 |
| One session, `SCHED_BATCH` | 93, 99 | 24, 24 | 53, 54 |

Under the ordinary policy, a node that is writing to 300 others loses its processor to the first one that it wakes. And Linux shares processors
among sessions before processes. One session was fastest, and we landed it; but on a busy machine the whole cluster then got the share of a single
compiler, about 3 cores. So local clusters now use about 32 sessions.
`SCHED_BATCH` is [bad for a few nodes on a busy machine](slow-appends.md), so it is now kept for 64 or more.

## What did not pay

| Tried | Launch | Ctrl-C | Why it is not in |
|---|---|---|---|
| As it is | 86, 83 | 25.5, 23.6 | |
| Link-time optimisation, no PIE, static libstdc++ | 86 | 23.7 | Within the noise, and every test would link slowly |
| The same with mimalloc | 82 | 23.4 | 2.94 KiB a process instead of 2.34 |
| The same with huge pages for the heap | 94 | 24.0 | No gain |

jemalloc, in an earlier run, changed nothing. Answering a Ctrl-C's wave lazily, behind the exit reports, went from 25 to 24 ms, which is also
within the noise; it stays because it takes 1,000 packets out of the busy half.

We meant to put off freeing a dead process until its report was acknowledged, and stopped: a real program's descriptors close when it is freed,
so its readers would have waited for their end of file.

## What limits it now

For one parent of 20,000, the parent: about 3 µs a child, to take the report, reap it and go round the script's loop, all on one core. For the
main job, the sum of cold wake-ups, and then that same cost for the largest group. The etcd commit could go, at the price of a wrong answer
in a rare failure, and [we kept it](job-status.md).

## Memory

The aim is 2 KiB a process above the idle daemons, and a full farm took 2.34. A heap profile of one node with about 860 processes showed 1.5 MB
live. About 0.5 MB of that is paid by the job and not by the process, since every node has a few workers of all 40 shots: each shot's variables and
environment (0.3 MB), its descriptors (0.1 MB), and its groups' presences. Another 0.15 MB is links and their buffers. The rest of the resident size
is holes in the heap. Trimming the nodes of large parents after a launch gave 2.26 in one run, but failed the test that ordinary nodes are left alone, so we left it out. The [trimming](trimming.md) that we kept gives 2.33.
[Later work](memory.md) brought it under 2.

## After agents: a second look

The aim was a Ctrl-C p99 of 0.7 of cb58ec3's, with a launch that is no worse. **We met neither.** These runs took turns on an idle machine, with 100 trials each.

| ms | Ctrl-C p50 / p99 / max | Launch p50 / p99 | Waited for the host, s |
|---|---|---|---|
| cb58ec3 | 20.7 / 24.2 / 26.0 | 65.1 / 76.1 | 1.4 |
| Now | 21.6 / 26.0 / 30.2 | 76.7 / 87.6 | 9.1 |
| cb58ec3 | 21.0 / 25.2 / 28.3 | 64.9 / 80.8 | 2.2 |
| Now | 20.4 / 25.2 / 36.8 | 72.0 / 84.3 | 1.8 |

On an empty farm, in five trials each, 60,000 workers took 1.9 times as long as 20,000 to launch and 2.0 times as long to stop; cb58ec3 took 2.9 and 2.2 times as long.
The idle daemons held 1,894 MiB against 1,874, and used 1.0 of a core against 0.9 (three seconds, just after starting, on a disturbed host).

**A Ctrl-C of 20 ms,** by the flight recorder: every node has been sent the wave by 4 ms, the last leader's line arrives at 17, the status is stored at 19.5. The daemons use 411 ms of processor time, which is 13 ms of 32 cores.
The profile is still flat: no function of ours is above 3.5%, and `Waves::on_zombie`, which we suspected, is 0.5%. Prefetching the next free cell of the heap, and a wave's members, gave 369 ms against 387 for the stop and 1,052
against 1,016 for the launch, on a busy machine. That is noise, so it is not in. We reason that only waking fewer nodes, or each fewer times, could give 30%.

**A launch of 84 ms:** the client takes 5.5 ms to start, the job's record 4 to be stored, and then **the job's agent took 10 ms to start and read the script**, before the first line. The agent now starts while the record is stored,
which can hide at most those 4 ms; the table includes that. The rest is about the size of the loss against cb58ec3. A client on the node's own machine could send the script's text, and spare the job an agent altogether; we did not build that.

### Three alternating runs at the end

These were on a host that kept the machine waiting for its processors, so the tails say little. They are given whole, with 100 trials each.

| ms | Ctrl-C p50 / p99 / max | Mid-launch p50 | Launch p50 | Waited for the host, s |
|---|---|---|---|---|
| cb58ec3 | 21.8 / 49.9 / 66.6 | 76.9 | 68.1 | 212 |
| c8b2d3c | 29.9 / **91.0** / 104.7 | 45.5 | 107.8 | 400 |
| cb58ec3 | 25.5 / 35.5 / 38.1 | 65.2 | 85.2 | 165 |
| c8b2d3c | 25.3 / **82.9** / 94.1 | 45.6 | 94.1 | 251 |
| cb58ec3 | 24.1 / 34.1 / 35.8 | 55.5 | 83.1 | 116 |
| c8b2d3c | 23.6 / 31.2 / 32.9 | 44.8 | 87.7 | 61 |

On a quiet host afterwards, three alternating runs gave p99s of 25.4, 26.4 and 24.1 ms for cb58ec3 and 24.3, 25.0 and 24.7 for 43abd3e, and launches of 64 to 67 against 72 to 75. Mid-launch was level.

**An idle node costs more:** 1,993 KiB of its own memory against 1,587, and 1,000 of them use 0.93 of a core against 0.70. We have not found where either goes.

## A busy writer wakes only one node

The launch had become 11 ms slower than at cb58ec3, and sparing the job its agent had not cured that. A profile of all daemons showed the same processor time as
before, so the loss had to be on the critical path. We then read each daemon's own time over a launch. The job's first node had the most, and a quarter of it went on waking others:
it answers about 3,400 batches. It shared that work out only when over 40 nodes were asleep at once, and now that output is acknowledged as it comes, and children leave
24 nodes at a time, that seldom happens.

Now a node that has more than four to wake hands them all to the first, which wakes them or shares them out as before. These are medians of 24 launches of the main job's shape on 1,000 nodes with
no other shots, in three alternating runs on an idle machine of 32 cores. The variants were switches in one build.

| | Launch, ms | The first node's processor time, ms | Ctrl-C, ms |
|---|---|---|---|
| cb58ec3 | 60.5, 91.5, 61.4 | 38, 43, 35 | 19.6, 28.1, 19.0 |
| As it was | 60.6, 65.8, 63.8 | 39, 38, 40 | 19.2, 19.1, 19.2 |
| **One node wakes the rest** | 53.4, 62.1, 57.4 | 29, 32, 31 | 19.0, 20.8, 19.5 |
| The same, and children leave all at once | 72.1, 65.1, 61.4 | 34, 34, 33 | 23.5, 19.8, 19.6 |

The host was short of processors in cb58ec3's second run, and for some of our first. We had guessed that sending children 24 nodes at a time was the cause; the last row says that it helps here too.
