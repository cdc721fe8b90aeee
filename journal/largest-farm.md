# 4,000 nodes that keep failing

## The question for a machine of its own

[The last runs](prefaces.md) of `campaign.py run largest` failed, and the code had changed since. What holds up the nodes that hang, where do the 32 cores go, and does the campaign pass once that is mended?
On 1,000 nodes it passes, so only 4,000 can say. One machine of 32 cores is the smallest that runs them.

## The first run

Seed 8101, at 4fbc183f with [the counters](paths/count-messages.patch), on a virtual machine of 32 cores and 62 GiB. The watch on memory stopped it after 597 s, at 50 GiB. Until then no healthy node had died, and 3 crashes of about 1,000 were reported late, after 12 s.

| What grew | Before the first fault | At the end |
|---|--:|--:|
| The daemons' own memory, GiB | 26 | 34 |
| Page tables, GiB | 3.0 | 9.3 |

**The profile is flat,** and the machine has 25 to 30 busy cores before any fault. A third of the time is in the nodes' turns, a quarter in waking and sleeping, and a tenth in the membership threads. No function has 2%.
That load is elastic: under the turnstile a node does more in each turn. So we looked for what fails at the peaks, and did not try to lower the mean.

**What blocks a daemon.** A sample of 200 processes each second found daemons blocked about 200 times. In 161 of them the stack was `migration_entry_wait`: the kernel's `kcompactd` was moving a page that all 4,000 have mapped.
It must visit every mapping twice, and competes with them for a core meanwhile. The rest waited for the lock of a shared file's mappings. No node hung for 5 s in this run, so the earlier hangs are explained only by likeness.

## What was changed

| Change | Why | Its effect |
|---|---|---|
| A writer gives up its far shelves by `MADV_DONTNEED`, after every 96 page tables | Linux has freed empty page tables at that call since 6.14. Unlike [a new mapping](prefaces.md#mapping-the-far-shelves-afresh-was-taken-out), it takes no shared lock | Page tables stay at 2.3 GiB. With 32 they stayed at 1.7, but each table costs a flush, and that took 6% of a swamped machine. An older kernel gains nothing |
| Among more than eight nodes a core, a blocked loop counts as starved | The holder of the lock may be waiting for a core | Not measured: no loop hung in these runs |
| A surrogate's term follows from the view | It was the view itself, so every claim on a dead origin was repeated in every view: 200,000 to 340,000 a second while a tenth were down | 50,000 to 130,000 a second, launches included |
| A child's question stays at the tracker for the term | Each was dropped and asked again in every view | Little at first, since each death also added a new question. With that mended too, 100 orphans ask under 150 times, and not 330 |
| A job's witness hears only of its own jobs' changes | Every change on a node went to the origins of all its jobs with orphans | Not measured by itself |

**The term.** The review proposed to store each surrogate in the charter. That is not needed. The charter already keeps, for every node alive or dead, the view in which it last changed.
A surrogate is the open node of the highest rank, so the choice has stood since the last change to the origin, the surrogate, or a node that outranks it. All who have a view agree on that, whatever they have skipped.
A surrogate is then like a living origin, whose term began when it joined. `settle.pml` has the rule, and `term_of_origin` shows that the nodes which outrank it must count.

## The second run

Seed 8102, with those changes. It passed, in 32.1 to 44.0 GiB. But no tenth crashed in it, and when one was paused, the canaries' output stood still for 19.6 s. That would have failed it.

1. The verdicts came in five views within 2 s, and about 3,000 daemons were runnable for the next 8 s. A node left the turnstile's line after a second, so in a long rush all left it.
2. A coordinator had one share among a hundred on its core, and took 4 s for one step. etcd was starved too, and 480 clients left their nodes.
3. Each parent's node submitted a notice for each job and each dead node, and each coordinator sorted the job's list of dead nodes several times for every one. They took 12 s more over that, with the machine partly idle. Every muster waits for them.

| Change | Meant for |
|---|---|
| Only a node with clients leaves the line after 1 s. Others wait for up to 10 | 1 |
| A view that changes 16 nodes puts the turnstile in force at once | 1 |
| A coordinator in a crowd runs at niceness -20, if the machine has 12 cores | 2 |
| The notices of one job and one turn are one submission, and lists of nodes are merged, not sorted | 3 |
| A surrogate is found in one pass over numbers, not over the members' records | 1 |

A run takes 13 minutes of a whole machine, so these were measured only together.

## The third, fourth and fifth runs

All three failed. The virtual machine's host took 8 to 12 of its 32 cores for much of them, which Linux reports as *steal*. In the runs that passed it took 1 or 2. That was bad luck for the campaign, and good luck for us.

| Seed | What happened |
|---|---|
| 8103 | By mistake a second campaign ran beside it until just before the faults. A tenth crashed, and were reported in time. Twice, 4,000 daemons stayed runnable for 15 s or more, and a healthy node died each time. We stopped it after 500 s |
| 8104 | Swamped during the launch, and never recovered. Stopped by the watch on memory |
| 8105 | The same, on a new virtual machine. Minutes later, with little steal, both 4fbc183f and this build launched in 15 s |

**Why healthy nodes died.** We sampled the membership threads of a swamped machine, and found one blocked about 760 times. Nearly all were in `futex_wait`, while their loop waited for a core: 311 times inside `madvise`, which is `malloc_trim`, and 138 times inside `brk`.
The two threads share malloc's locks, and those pass no priority on. This may also be how [16 nodes of 1,000](mends-checked.md#a-campaign-that-failed) died, but that was not shown.
- Giving the thread an allocator of its own would not cover OpenSSL's and nghttp2's calls of malloc, nor `malloc_trim`, which takes every arena's lock.
- So the thread keeps a timer a second ahead. If that ever fires, its signal's handler lends the loop real-time priority, which the thread takes back when it goes on. It costs two system calls a second.
- A wait for the kernel's lock on the address space cannot be interrupted so. That was 10 of the 760.

**Why a swamped machine stayed so.** In the fifth run the steal fell to 1 core, and 3,800 daemons were still runnable, with 64 places at the turnstile.
A place lapses if its node has not entered within 100 ms, and is handed to another. But the late node still took its turn, and then freed that place and handed it on too. So every lapse added a place, for as long as there was a line.
- Our first guess was that places lapsed too soon, and we [gave them 4 s more](paths/longer-tenancy.patch) while run queues were long. The fourth and fifth runs had that, and it only slowed the leak. It is gone.
- Now a place records its holder, and a late node hands nothing on.
- A node in line does not ask to be woken by mail. Its mailbox filled, and up to 80,000 writers a second dialled instead. A writer that opens every fourth shelf now wakes it.

## The sixth and seventh runs

Both passed, one after the other. The sixth had the fifth's build, so its turnstile still leaked. The seventh had every change. Each had counters compiled in. The seventh's record was judged on another machine.

| | Seed 8106 | Seed 8107 |
|---|---|---|
| Faults | 570 | 565 |
| Tenths that crashed, of four that were struck | 0 | 3 |
| Cores stolen, on average | 1.2 | 2.1 |
| Healthy nodes that died | 0 | 0 |
| Crash reports to which the 10 s apply: number, median, worst | 106, 3.6 s, 6.7 s | 914, 4.4 s, 6.4 s |
| Memory before the faults, and at most | 31.9, 43.6 GiB | 32.2, 41.8 GiB |
| `vp kill`: median, worst | 0.07 s, 23 s | 0.12 s, 20 s |
| A shot's Ctrl-C: median, worst | 5.7 s, 46 s | 5.4 s, 67 s |

The seventh lost 10 cores to steal during its launch, as the fourth and fifth had, and came through with about 200 daemons runnable.
Seeds 8111 and 8112 then passed on a plain build of 9c7fb6a1. No healthy node died, the worst crash reports took 5.7 and 5.8 s, and memory went from 32.2 to 43.6 GiB and from 34.6 to 41.3. Seed 8113 was stopped for want of time, unjudged.
So three seeds have passed in a row, but only two on one build. 125 nodes to a core was not the limit, so the campaign was not spread over machines.

## Turnover, beside 949b455b

    bench/main_job.py --nodes 4000 --artists 160 --mode turnover --every 1 --seconds 56

Three runs of each, in turn, on one machine of 32 cores that ran nothing else: 112 shots and 111. None was late, and none had another status. 8b9943f4 has other changes too. Times are in ms.

| | 949b455b | 8b9943f4 |
|---|---|---|
| Ctrl-C, median | 30, 24, 38 | 32, 29, 29 |
| Ctrl-C, worst | 7,152, 6,518, 6,727 | 3,950, 4,019, 3,951 |
| Launch, median | 91, 77, 89 | 107, 95, 91 |

## The released code

The question: does one build, the one that is released, pass three new seeds in a row, and does a fault's cost for each node stay level as the farm grows? It needs the same machine of 32 cores.

One plain build ran all that follows, on one virtual machine, and nothing was run twice. It has [no hush](hushed-ctrl-c.md#with-both-farms-up-the-hush-gains-nothing), and lacks only a later mend of real programs' moves. Its host took 0.6 cores on average.
**All three seeds passed.**

| | Seed 9401 | Seed 9402 | Seed 9403 |
|---|---|---|---|
| Faults | 567 | 565 | 564 |
| Healthy nodes that died | 0 | 0 | 0 |
| Crash reports to which the 10 s apply: number, median, worst | 920, 4.3 s, 6.3 s | 94, 2.6 s, 5.9 s | 518, 4.6 s, 5.7 s |
| Memory before the faults, and at most | 32.6, 42.5 GiB | 31.3, 43.1 GiB | 31.1, 42.8 GiB |
| `vp kill`: median, worst | 0.12 s, 23 s | 0.10 s, 26 s | 0.11 s, 24 s |
| A shot's Ctrl-C: median, worst | 4.9 s, 20 s | 4.8 s, 54 s | 4.5 s, 29 s |

| `fault_cost.py`: messages for each node (and full recorders) | 1,000 nodes | 2,000 |
|---|---|---|
| A silent node | 3.9 (1) | 3.8 (1) |
| The same, beside a paused one | 4.5 (0) | 3.6 (1) |
| A restart | 2.3 (0) | 2.1 (0) |
| The same, beside a paused one | 2.7 (0) | 2.0 (0) |

That is far under 12, and does not rise. But at 2,000 one recorder was full, so the count is short and not exact. That node would have to have forgotten 16,800 messages for the target to be missed.

| Turnover, as above: three runs, in ms | | Target |
|---|---|---|
| Shots | 37, 36, 37 | |
| Ctrl-C, median | 38, 37, 37 | No worse than 949b455b beside it |
| Ctrl-C, worst | 3,683, **6,547**, 4,333 | 4,600 |
| Launch, median | 95, 95, 91 | |

None was late, and none had another status. **The worst misses its target,** in one run of three. We took no trace. 6.5 s is the time of two verdicts in a row, so we guess that this shot also waited for a second silent node.
949b455b was not run beside it. On another day its medians were 30, 24 and 38, and ours 32, 29 and 29, so the median is not shown to meet its target either.

## What is left

1. Under turnover, a Ctrl-C can still take 6.5 s.
2. A client that has changed node makes its job's output wait for a muster after each death, until it has caught up. That made the first run's three late reports, by their timing, and can still happen.
   Catching up needs a settled view, and costs four messages for each member. After a stall 170 clients did it at once: 470,000 messages a second. A node could name itself in the job's record before it moves a process with unsafe output, and then only the named need be asked.
3. Ctrl-C is slow under these faults, and no check bounds it. The longer wait in line may be why its worst case rose from 44 s to 67, but one run cannot say.
4. Probes still rise to 40,000 a second when a tenth fail. Queues have no general bound, and a listing is not paged.
5. `Kernel::has_orphaned_need` takes 2% of the machine, since it looks at every process of a job with orphans in most turns.

## A lock test that failed by chance

`Locks.HoldAndPassOnWhileNodesKeepFailing` failed on about one seed in 100. The product was right: the test only submitted the end of a hold to its node, and a recall that came in the same turn was served first. It now waits for that.
Seeds 270 and 388 of the first 600 still fail, and `make test` uses neither. In both, the simulator's own delays move a coordinator's seat just before the first lock is asked for. The new registrar then rightly waits for a muster, and the test allows it only 2 s.
