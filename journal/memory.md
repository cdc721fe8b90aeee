# Two KiB a process

**The problem.** 800,000 processes must fit in 2 KiB each above the idle daemons. `bench/main_job.py --nodes 1000 --mode memory` gave 2.33 on an idle
machine. A sleeping worker is only 1.1 KB, so half of the figure was something else.

**How we looked.** We wrapped `malloc` in one daemon of every 29, and listed each live block with its address and stack: idle, with the farm full, and at
each daemon's peak. The addresses mattered, since they show which blocks keep a page from being given back. A node has about 860 processes.

| KiB a node, above idle | Before | After the first three changes |
|---|---|---|
| Environments, of about 30 jobs with 44 variables each | 280 | 113 |
| Tables of descriptors | 95 | 12 |
| Group leaders' copies of the shot's 300 or more arguments | 73 | 0 |
| All live blocks | 1,587 | 1,241 |

## Less for each process and each job

Memory was measured on 16 cores that were otherwise idle, of a shared machine, with one run for each row. Instructions are callgrind's, for each worker of
a shot of 20,100 on 16 simulated nodes, the simulator's own included.

| | Commit | KiB a process | Instructions: launch | Ctrl-C |
|---|---|---|---|---|
| Before | 5a9e3f2 | 2.58 | 64,199 | 24,186 |
| Background siblings share their descriptors | 7efccbc | 2.45 | 61,115 | 23,758 |
| An environment stays encoded | e6694e7 | 2.26 | 62,138 | 23,780 |
| A child leaves behind arguments that it cannot read | 8d17e73 | 2.23 | 62,070 | 23,770 |
| The same, with the environment's slots scattered | | | 60,871 | 23,742 |

- `&` gives each child /dev/null as its input, and that copied the table. Now a table remembers, weakly, the last copy that was changed so.
- A node decoded a job's whole environment when the first worker came, and most of it was never read. We first thought of sharing strings between environments
  that are nearly alike, but they are alike only because one benchmark starts all the jobs. Decoding each variable at its first use helps any job.
- That change made the launch dearer, and only the instruction count showed it. Most look-ups are for names that are not there, and similar names had crowded
  into neighbouring slots.
- The arguments use [the analysis of what a child could read](shell-forks.md). A function has its own, but a trap that it sets may run after it has returned.

## Holes

Now the live blocks were 1.4 to 1.6 KiB a process, and yet the pages that held them had about 900 KiB a node free, even after [a trim](trimming.md).
At its peak a node had 1 MB more live: some 500 children waiting to land elsewhere, and 330 arrivals of 1.5 KB each, waiting for their `echo` to be answered.
The lasting records are made at the same moment, and fall among them.

| On top of 8d17e73 | KiB a process, quiet cores | Busy cores (load 130 to 300) | An idle node, MiB |
|---|---|---|---|
| glibc | 2.23 | 2.03, 2.27 | 1.6 to 1.7 |
| jemalloc, purging at once | | 2.36 | 2.0 |
| The same with no thread cache | 2.13 | 2.02 | 1.8 to 1.9 |
| mimalloc, decommitting at once | | 2.27 | 2.5 |
| tcmalloc, decommitting at once | | 2.36 | 6.1 |
| Slabs for three lasting types (fc65f14, removed in 52bd14e) | 2.20 | 2.15 | 1.5 to 1.6 |
| **Pages by size for all small objects** (0387a8d) | 1.97 | 1.80 | 1.6 to 1.7 |
| **And shrinking queues and tables at a trim** (b86456b) | 1.77, 1.78, 1.81 | 1.59 | 1.6 to 1.8 |

Busy cores can flatter: the idle daemons were sometimes 0.2 MiB larger there, and that is subtracted. Two runs with the scattered slots gave 1.88 and 1.66, the
second from such a baseline. So the result is about 1.8.

**A wrong guess.** Residents, children's entries and sleepers took half of the blame for pinned pages, so we gave them slabs. The blame only moved, to the tracker's
nodes and whatever else was left. One lasting block is enough to pin a page, so all must be sorted, and size does that without naming any type.

**Why a heap of our own.** The libraries sort by size too, but none came under 2. We did not look into why; they are built for large heaps, and ours are
1,000 heaps of 2 MB. `daemon/small_objects.h` has single pages, no headers, no locks, and objects of up to 512 bytes. Only `vpd`'s own thread allocates from it.
Anything else goes to `malloc`, as everything does under a sanitizer. What it gives up is glibc's check for a double free.

It is also quicker. The main job on 100 nodes beside 80,000 workers, on the 16 quiet cores while the others were busy; three alternating runs:

| | glibc | Pages by size |
|---|---|---|
| Launch, p50 of 18, ms | 108, 61, 71 | 46, 55, 61 |
| Ctrl-C, p50 of 18, ms | 46.3, 21.4, 23.9 | 17.3, 19.4, 21.0 |
| Churn, thousands a second | 439, 428, 415 | 443, 435, 423 |

We take the first run on glibc to have been disturbed.

**What is left.** One worker in ten stays a shell, and probably pins the pages of the nine that became sleepers. A node also keeps about 400 bytes for each
peer that it has ever spoken to. That is 200 peers here, but a farm that has run for long may reach 1,000, and add 0.35 KiB a process.

## Does the private heap still earn its risk?

A review called it a poor trade in a root process, since it had no check for a double free and the sanitizers never see it. We measured it again at
56b178c on an idle machine of 32 cores, against the same commit built with `-DVPROC_PLAIN_HEAP`: 1,000 nodes, three alternating runs of 30 trials.

| | glibc | Pages by size |
|---|---|---|
| Ctrl-C, p50, ms | 22.9, 26.6, 22.5 | 24.1, 21.4, 22.5 |
| Launch, p50, ms | 79.8, 96.8, 80.0 | 86.9, 79.1, 79.0 |
| KiB a process | 1.92, 2.05, 2.03 | (out of time), 1.95, 1.92 |
| An idle node, MiB | 1.91 | 1.97 |

The slow run on each side fell while the host was short of processors. So the gain in speed that we saw on 100 nodes is at most a few percent here, and
within the noise. The gain in memory has shrunk from a fifth to about 4%.

We kept it, narrowly. It is what holds a process under 2 KiB, and the risk is smaller than it was: users' files and programs are now handled in their
agents, and a second release now stops the daemon, as glibc's check would. Each free cell holds its own address mixed with a random secret, and the
measured build has that check. If the gain falls further, delete it: nothing else depends on it.
