# Checking the promises from outside

[docs/promises.md](../docs/promises.md) says what is checked, and [faults-found.md](faults-found.md) what was wrong. Local runs shared a machine of
32 cores with builds, fuzzers and other clusters, at load averages from 50 to 1,000. So their times are upper bounds.

## The design

- **One record, judged afterwards.** Asserting as the clients go would need each to know which nodes had died. With a record, the same checks serve
  one machine and many, and errors can be planted in it.
- **Order instead of clocks.** A job's output passes through one place, and each write waits for it. So "nothing after its death was reported" is a
  question about line numbers.
- **Canaries for the 10 s.** Nobody outside knows where a moving process was at a crash. A child that stays on each node, with a parent that is
  spared, gives each crash an exact time, and shows any verdict on a healthy node.
- **Survivors for "exactly once".** A member that heard the closing Ctrl-C was alive throughout, and must have every signal. Others must have a prefix.

## Results

"Report" is the worst time from a crash to "killed by node failure" while a majority of the coordinators and of etcd lived. In brackets is the
worst otherwise, when the 10 s is not promised. "+" means that commit with the fixes then in hand.

| Run | Commit | Faults | Jobs | Report | Broken |
|---|---|---|---|---|---|
| 40 nodes over TLS, seed 6 | deffef8+ | 120 | 536 | 5.5 s (15.1 s) | None |
| 1,000 nodes, 800,000 processes, 10 minutes, seed 12 | 067a9ae+ | 501 | 2,005 | 6.3 s (16.3 s) | None |
| 24 machines of 5 nodes, first run | 5b215c0+ | 78 | 2,999 | 12.9 s | The 10 s, through a mistake in the schedule |
| 24 machines of 5 nodes, schedule mended | 3f6d5ba | 78 | 2,500 | 4.5 s (4.6 s) | None |
| 10 nodes, all on 2 cores | 65aff0a | 21 | 112 | 5.5 s (7.8 s) | None |
| Soak of 30 minutes, 30 nodes, seed 11 | deffef8+ | 620 | 5,498 | 5.1 s (12.2 s) | Signal order and expiry, both since fixed; a fault of the checker; memory |

The real machines lost power six times (once for good, with a coordinator on it), and had partitions, delay, loss, a full disk under etcd,
clock jumps of two hours, and a pause of everything. Six of them also crashed and paused their own daemons.

**A silent origin** of 50,000 processes (100 nodes, a3622e6, load 100, three trials): from starting `vp kill` to the parent's report took at worst
0.31 s for a process and 0.33 s for a group of 1,000, at any moment from the pause to past the verdict. An earlier run had one group take 0.64 s.

**After the soak,** open files were as before, and the only reserved IDs were those of listed jobs. Six of the ten daemons that were never struck had
grown from about 2.5 MiB to about 3.2. The other four had grown to between 5.2 and 9.2 MiB, and **fail the check.** The three largest were the coordinators.
In a second soak they reached 10 MiB within four minutes, so this looks like a high-water mark and not a leak: a coordinator reads all 1,000 job records again in
each view, and nothing trims its heap afterwards. **That guess was wrong, or not enough.** At `1adccce`, which trims after any burst, a third soak (seed 11, worst report
7.0 s) held every other check, and the three coordinators still went from 2.3-3.0 to 9.3-9.7 MiB. The other seven passed. All three soaks ended at about the same size,
so it seemed bounded. [A profile found the cause](coordinator-memory.md), and the soak now passes.

The core also remembers signals for ten minutes, so that repeats are harmless: 3 million entries at the end of the run on 1,000 nodes. On a small cluster
that was left alone for eleven minutes, 1,339 entries fell to 168, which is four for each listed job.

## Too few cores

Linux shares processors among sessions, and a local cluster's daemons were then one session (now about 32). Beside a dozen other busy ones, 1,000 daemons got 3 to 5 cores,
which is less than the main job's load needs. In that state reports took up to 60 s, `vp ps` gave up with status 75, the coordinators changed again and again
(600 views), jobs had not ended two minutes after the last fault, and one healthy node was declared dead. No signal, status or listing was wrong. The run
in the table had its session's share raised, and used 8 to 11 cores when sampled. So the 10 s needs daemons that get the processor, and saturation by
the cluster's own work is not the same as starvation by others'.

## Repeated on the final code

By someone who had written neither the system nor its tests, with new seeds, and after [tightening two of the checks](review.md). Each was run once.

| Run | Commit | Faults | Jobs | Report | Broken |
|---|---|---|---|---|---|
| `make faults-farm`: 1,000 nodes, seed 1654 | 217cd1a | 500 | 2,246 | 7.2 s (12.5 s) | None |
| 24 machines of 5 nodes, seed 1654 | 217cd1a | 78 | 2,644 | 4.4 s | **`pipes_lose_nothing`,** in 2 pipelines of 222 |
| `make faults`: 40 nodes, seed 1707 | 59d2eb8 | 121 | 593 | 4.0 s (13.7 s) | None |

Those two pipelines [lost lines and gave status 0](faults-found.md#a-pipeline-that-lost-lines-and-succeeded) when their pipes' home lost power.
59d2eb8 mends that, and is the only change to `src/` between the rows. A test that failed before now passes, and the same crash on real daemons gives status 2.
**The two large runs have not been repeated on it.** Earlier campaigns had the same bug and passed, so a clean run would say little about it.

The 1,000 nodes ran as documented, with no larger share of the processors, since a local cluster now spreads over many sessions. The machine was shared,
and its load average went from 17 to 192. On the real machines the full disk was seen to kill its etcd member, as had been supposed of the 12.9 s.

`make faults-silent-origin` (59d2eb8, load 37) took at worst 0.31 s for a process and 0.35 s for a group. The soak was not part of this repeat.

## New seeds

| Code | Where | Result |
|---|---|---|
| 4ee635d to bdfc315 | 83 local campaigns of 10 to 100 nodes, 9,700 faults, both transports; most on 8-core machines beside other load | Nothing broken |
| Just after 4ee635d | 24 machines, a new schedule, 79 faults | Nothing broken; worst crash report 4.3 s |
| bdfc315 | 24 machines, another schedule, 60 faults | **`crashes_are_reported_in_time` failed;** the other checks held |

That schedule cut off three machines that held two members of etcd and one coordinator. Their 15 nodes could commit a view and the other 105 could not, so
after 14 s the 15 declared the 105 dead. The canaries' parent was among them, and a campaign needs it to be spared: nobody was left to report. Every status was true,
and it is as designed, but the documents had not said that the side with etcd wins however small it is. They do now. The run counts as void, and was not repeated.
[Other workloads](faults-found.md#what-other-workloads-found) found six wrong answers, a crash and a hang.

## The check of 8ab00e3

Again by someone who had written none of it, with new seeds. Each run was made once. It began on 72a0ce4, and began again on 59ace32 and on 8ab00e3, each of which mends a wrong hang-up
that the simulator found. Everything but the soak was repeated on 8ab00e3; no campaign broke a promise, but **three schedules in three million failed.**
cecc466 has the same `vp`, `vpd` and `vsh` as 59ace32, byte for byte once stripped.

| Run | Commit | Seed | Faults | Jobs | Report | Broken |
|---|---|---|---|---|---|---|
| `make faults-farm`: 1,000 nodes | 72a0ce4 | 191101 | 500 | 2,191 | 6.3 s (17.2 s) | None |
| | cecc466 | 193501 | 501 | 2,474 | 5.5 s (11.5 s) | None |
| | **8ab00e3** | 194801 | 500 | 2,313 | 6.3 s (13.5 s) | None |
| 28 machines of 5 nodes | 72a0ce4 | 191102 | 78 | 1,901 | 4.4 s (4.0 s) | None |
| | 59ace32 | 192802 | 78 | 2,241 | 4.5 s | None |
| | **8ab00e3** | 194802 | 78 | 2,055 | 4.3 s | None |
| 200 nodes over TLS, on 8 cores | 72a0ce4 | 191104 | 120 | 670 | 4.0 s (11.3 s) | None |
| | 59ace32 | 192804 | 122 | 527 | 4.0 s (11.6 s) | None |
| | **8ab00e3** | 194804 | 120 | 675 | 5.5 s (9.5 s) | None |
| The soak, on 8 cores | 72a0ce4 | 191103 | 620 | 6,395 | 5.5 s (10.4 s) | None |
| | 59ace32 | 192803 | 620 | 6,043 | 6.0 s (13.7 s) | None |

Every check had cases in every run, but for `nothing_leaks`, which judges only a soak. There, ten daemons went from 2.2-2.9 MiB to 2.2-4.3 in each, with the same number of files.
The machine that ran the 1,000 nodes was not quite idle: its load average was 5 to 18 beforehand, and other work ran for some 15 s of the last run.

We took 28 machines, not 24, because the grid begins at 129 nodes. These virtual machines lost power six times, once for good with a coordinator on it, and had four partitions (one took etcd's
quorum), a one-way partition, delay, loss, a full disk under etcd, two clock jumps, a pause of one and a pause of all. Six also struck their own daemons. The runs had one schedule for the machines' faults, with its first power loss and the lost machine aimed at the coordinators of the moment.

**The simulator found what the campaigns could not,** since they stop no group and race no `setsid`. It failed seven times in seven million schedules, so one clean million, as at cecc466, shows little.

| Commit | First seed | Schedules | Failed | Why |
|---|---|---|---|---|
| 72a0ce4 | 1911000000000 | 2,000,000 | 1911000366529 | [A group orphaned long before was hung up](faults-found.md#what-other-workloads-found). Mended in 59ace32 |
| | | | 1911001111075 | The same complaint. Not traced; it passes at 59ace32 |
| | | | 1911001200652 | The model's fault: it expected `wait` to report the stop of a lost child, whose parent ignored SIGCHLD. Mended in dcbf770 |
| 59ace32 | 1928000000000 | 1,000,000 | 1928000649289 | [A group was hung up twice](orphaned-groups.md#hung-up-twice-in-one-schedule-of-a-million). Mended in 8ab00e3 |
| cecc466 | 1935000000000 | 1,000,000 | None | |
| **8ab00e3** | 1948000000000 | 3,000,000 | 1948000144518, 1948001656073 | [A `setsid` races with a `setpgid`](changing-groups.md). Mended in 5276cc3 |
| | | | 1948002142544 | [The model's fault](changing-groups.md#what-was-no-bug): it expected a hang-up for a process that was dying |

The four earlier seeds pass at 8ab00e3. The last three need no fault, and fail at 72a0ce4 too, so the mends did not cause them.

**A silent origin.** `make faults-silent-origin` took at worst 0.13 s for a process, and for a group 0.42 s (72a0ce4), 0.48 s (cecc466) and 0.39 s (8ab00e3).
**With `--nodes 200 --transport tls` on 8 cores it failed** (72a0ce4): 0.17 s for a process, but 0.8 to 1.28 s for a group. We suspected the grid, wrongly: 128 nodes, which have none, took up to 1.10 s.
The test's parent prints a line for each of 1,000 exits, and each write is a round trip: with no fault at all, 1,000 lines took 0.23 to 0.63 s there. In a copy that printed
every twentieth exit, the worst was 0.34 s. So the time is that of the test's output, and not of signals or `wait`. The test is unchanged, and this run was not repeated.

**Drains and stops.** `make faults-scripts` had no wrong answer in 979 (cecc466, seed 193705) and 958 (8ab00e3, seed 194805), over 176 drains. Its longer forerunner, which is not in the tree, ran 6,500 scripts at 72a0ce4 and 2,212 at cecc466.
One `vp run` gave 75, when a drained node was killed as it was asked to start the job; the promises now say so. Another 197 differed only by a "no such process" from one script, which stops its children, sends TERM, and
later CONT. A CONT from outside lets them die early. dash and bash then say the same, and 1,349 runs with no outside CONT were all right.

## The last check

Of ee299e6, by someone who had written none of it, with new seeds. Each run was made once, and none was void. No campaign broke a promise, but **`vp cluster restart` was found broken.**
fba1dc3 mends that, and had a shorter check of its own, below.

| Run | Seed | Faults | Jobs | Report | Broken |
|---|---|---|---|---|---|
| `make faults-farm`: 1,000 nodes | 215501 | 500 | 2,391 | 4.9 s (14.7 s) | None |
| 28 machines of 5 nodes | 215502 | 80 | 2,591 | 4.3 s (15.4 s) | None |
| The soak, on 8 cores | 215503 | 620 | 6,158 | 6.1 s (15.0 s) | None |
| 200 nodes over TLS, on 8 cores | 215504 | 120 | 693 | 4.2 s (10.3 s) | None |

Every check had cases in every run, but for `nothing_leaks`. In the soak, ten daemons went from 1.9-3.0 MiB to 2.5-4.2, with the same number of files. The 1,000 nodes shared their machine with other work for up to
eight minutes. `make faults-silent-origin` took at worst 0.13 s for a process and 0.54 s for a group, at load 30; it was not run over TLS. `make faults-scripts` (seed 215505) had no wrong answer in 1,058, over 83 drains.

**The 28 machines** had the last schedule, with two changes. etcd lost its quorum to a partition into three. And its members, now started by their guard, lost power four times, and the note in memory with it.
One came back with a copy of its disk from five minutes before, while a second was still down. It waited, and started when that one was back. Then the third lost power. At the end all three had the same revision and hash.

**A restart that left the node down.** Reading why the census now skips `vpd-keeper` led to this. The keeper shares its daemon's descriptors, and so the lock by which `vp cluster` knows that a node runs.
`restart` killed the daemon, waited for that one process, found the lock still held, and started nothing. It then said that the node had stopped, with status 75. A second `restart` worked.

| Restarts of a live daemon with 20 real programs | Failed |
|---|---|
| 9d524e4, before the keeper | 0 of 30 |
| ee299e6 | 6 of 30; on 8 cores, 13 of 48; and on those with 16 busy loops, 1 of 48 |
| A trial copy, whose `Folder::kill` also waits until the lock is free | 0 of 330 |
| **fba1dc3,** which waits in that way | 0 of 72 |

The campaigns missed it because they kill a daemon themselves, and restart it later. Once in 32 times the keeper was still alive as `vp cluster kill` returned, and `down` waited in the same way. None stayed.
The trial copy also passed `make faults` (seed 215520, 121 faults). The runs in the first table did not have that change.

**The mend, fba1dc3,** was read and checked by another who had written none of it, with each run made once. Only `Folder::kill` changed, which `vp cluster restart`, `kill` and `down` use:
`vpd` and `vsh` are those of ee299e6, byte for byte once stripped. So **the long campaigns were not repeated on it:** not the four in the first table, nor `faults-silent-origin` or `faults-scripts`.

- `test_a_restart_waits_for_the_keeper_that_holds_a_dead_daemons_lock`, in `tests/e2e/test_cluster.py`, holds the dying keeper under ptrace for half a second. It fails with ee299e6's programs (status 75), and passes with these.
- Beside the 72 restarts, at load 24, there were 24 of `kill` and then `restart`, and 12 of `down`. None failed, and no keeper was alive as a command returned.
  As one `kill` returned, `vpd-fence` and a real program had yet to end. They hold no lock, so nothing waits for them, and they were gone within the 5 s allowed.
- `make faults` (40 nodes, seed 223701) had 120 faults and 607 jobs, and broke no promise. The worst report took 6.7 s (11.7 s). Every check had cases, but for `nothing_leaks`.

**What the campaigns do not reach.** A script that is not in the tree ran real programs on 8 nodes, three times (seeds 215510, 215511 and 215513; the last two over TLS), under 97 kills, 65 pauses and partitions, and 62,000 moves. Nothing was wrong.

- 8,040 pipelines of three real programs, mostly at their pipes' home. No byte was wrong, and none that gave 0 was short. In those that were not moved, an early end of file came only when a writer was lost away from the home.
- 16,800 races of `setsid` with the parent's `setpgid`. Exactly one succeeded, unless the child was lost. `setpgid` won 630.
- 8,400 groups were joined and signalled, and 8,400 orphans watched `getppid`. It never named a parent that had been waited for.

It is too coarse for the race that the keeper mends: it passed at 9d524e4 too (9 kills), where `native/test_pipes.py` fails.

**Two changes had a second reading,** and both stand.

- *The census skips the keeper.* That hides nothing that it saw before, since it lists only the children of live daemons. A keeper that was made to outlive its daemon failed the test that `down` leaves nothing.
  Nothing would notice a live daemon with two; the script above looked after each kill, and saw none.
- *A learner makes way for a member that rebooted* (43118ff). Its test has `sleep` in the learner's place, so we tried a real one, beside a true disk, an old copy, and an old copy with the other voter restarted.
  Each time the learner ended in 3 s, `vp cluster up` had etcd whole 6 s later, and no status was lost.

## Separate machines, streams and room (5 January 2027)

An independent check, by someone who had written none of the system. **It found one fault, which needed no failure at all,** and is mended. Each run was made once, beside other work at load averages from 6 to 88.

**What the campaigns left out.** `campaign.py` and `on_rig.py` check the first six promises and the seventh, with agents and gateways under them. They used no `need`, no local file, no shared log and no
pipeline of several real programs, read no notice, and never asked whether a killed daemon's programs had ended. `make faults-work` (`tests/faults/farm_work.py`) was written for those.
Fifteen errors were planted by hand in one of its records, and each was caught by the check meant for it. No test repeats that.

| Run | Commit | Seed | Faults | Worst report | Broken |
|---|---|---|---|---|---|
| `faults-rig`: 12 machines of 3 nodes, with `--others 2000` | 3e7e986 | 40801 | 45 | 4.1 s | None |
| `faults`: 40 nodes | 3e7e986 | 40802 | 137 | 4.5 s (13.5 s) | None |
| `faults-work`: 9 machines of 2 nodes; a trial of 25 s | 3e7e986 | 1 | 9 | | None |
| `faults-work` | 3e7e986 | 40803 | 60 | | **Two pipelines never ended** |
| `faults` | 6d8c43f | 42304 | 144 | 6.4 s (9.5 s) | None, but see the mount below |
| `faults-work` | 6d8c43f | 42301 | 60 | | None |
| `faults-work` | 6d8c43f | 42302 | 45 | | None |
| `faults-rig` | 6b8d94f | 42303 | 45 | 4.6 s | None |
| `faults` | 6b8d94f | 43002 | 133 | 5.1 s (12.3 s) | None, and the mount stayed |
| `faults-work` | 1015f09 | 43001 | 45 | | None |

The times in brackets are of reports made while etcd or the coordinators had no majority. Seeds 42301 to 42303 had first been started without a program that the neighbours need, and stopped before any fault.

**The fault.** A real program that ignores SIGPIPE, as Python does, spun for ever if its pipe's reader left in the middle of a large write: `python3 -c 'import os; os.write(1, bytes(1 << 20))' | sleep 1`.
Linux returns a short count and raises SIGPIPE. A traced program stops even for an ignored signal, and we hide such stops by carrying on with the rest of a short write, which raised SIGPIPE again.
Since 6d8c43f, a SIGPIPE or SIGXFSZ that the program raised itself is not taken for an interruption. The new test in `native/test_pipes.py` hangs without that. The case of SIGXFSZ is only reasoned.

**What held,** in the two runs of `faults-work` on 6d8c43f:

- 815 writers' output was a prefix with no torn line, and the 742 that gave 0 lost nothing. None of 188 processes was heard from, or ran, after its reported death.
- 171 pipelines of four real programs gave 0, all with the right checksum. The other 51 failed, and `vp run` named node failure each time.
- 102 shared logs and 116 `while read` loops were exact. Of those, 37 and 33 ran through the death of the node where they had begun.
- All 1,398 files that a successful child left in `/tmp` were whole at its parent after `wait`.
- Running needs reached a limit on cores or licences 1,240 times and never passed one. At the end all the room could be had at once.
- 12 daemons got a bare SIGKILL, and the kernel had finished with each one's watched program before the report. Six reports took under 0.1 s, and the others from 1.0 to 2.9 s, among other faults.

**Not explained.** At the end of the run with seed 42304, the neighbours' stalling mount was no longer mounted, and the campaign's clean-up failed on that. Its record was whole and was judged,
but it may have had no stalls. We do not know what removed the mount. A campaign now records that as a failure, with the status of the mount's server.

**Not checked.**

- Anything above 40 nodes, the soak, and `make software`.
- `/proc`, ties other than files in `/tmp`, drains, tags, fair shares and memory limits under random faults. Only their own tests cover them.
- The 10 s for a node with no data path. Such faults were made, but no check times the removal. The slowest `vp kill` took 16 to 26 s in these runs, and the slowest Ctrl-C 10 to 26 s. [A later run](#why-a-call-took-22-s) shows why.
- A file that cannot be brought to its parent: neither of those two runs had one.

## Why a call took 22 s

`faults-rig` with seed 77101 (36 nodes on 12 machines, 45 faults, a load average of 125 to 133) broke no promise, and its slowest `vp kill`, `vp ps` and move all began 19 s into the run and ended at 41 s.
A node's log gives the time of each verdict:

| Fault | Began | Its nodes were removed, or came back |
|---|---|---|
| One-way partition | 18.9 | 22.8 |
| Power loss | 22.7 | 26.5 |
| Crash | 25.4 | 29.2 |
| Partition of the first machine, which had just rejoined | 27.5 | 31.7 and 34.2 |
| No TCP | 30.6 | 38.3 |
| No large packets | 36.5 | 40.9 |

Each fault began before the last had been settled, and none took over 8 s by itself. So for 22 s some member was always out of reach. The calls returned within half a second of the first moment at which none was.
A call that has met a node's death may say "that is all" only in a view that every member has confirmed, so it also waits for faults that began after it did. The next longest waits, of 12 s, were also through overlapping faults.
We did not go back to the earlier runs, so that they had the same cause is only likely.

## Pipes, locks and subreapers (5 January 2027)

Another independent check. **It found five faults, and one thing that is not explained.** The checker also wrote most of the mends, each with a test that failed without it.
Each run was made once unless listed twice, beside other work at load averages from 16 to 120.

**What was added.** `faults-work` gained six kinds of job: writers that share one pipe, readers that take turns at one, a subreaper, watchers with pidfds, holders of one lock, and an event loop that is moved.
It also changes the farm's secret while machines fail. Nine errors were planted by hand in a record of those jobs, and each was caught. All three campaigns now search the daemons' logs for a broken invariant.
**No run had one,** and the kernel's log, which we watched on the host from the second run on and read on the real machines, showed no fatal fault.

| Run | Commit | Seed | Faults | Worst report | Broken |
|---|---|---|---|---|---|
| `faults-work`, without the new jobs | About 04b6432 | 74001 | 45 | | None |
| `faults-work`, a trial of 25 s | About 04b6432 | 74002 | 6 | | **Two held one lock (1).** Two mistakes in the new checks |
| `faults-rig`, with `--others 2000` | About 04b6432 | 74003 | 45 | 4.1 s | None |
| `faults-work` | About 1c4622b | 74004 | 45 | | **Three orphans saw parent 1 (2)** |
| `faults` | About 1c4622b | 74005 | 143 | 10.5 s (18.1 s) | **A late report (4)** |
| `faults-work` | 1c4622b | 74006 | 45 | | **Two orphans saw parent 1 (2)** |
| `faults-work` | About 03b44c6 | 74007 | 45 | | None |
| 1,000 nodes on 40 real machines, with 220,000 workers | About 03b44c6 | 74011 | 126 | 4.2 s | None |
| `faults-work`, from here on with a change of the secret | 03b44c6 | 74009 | 45 | | None |
| `faults` | 03b44c6 | 74010 | 134 | 5.0 s (22.0 s) | **Lines after two deaths (5). Agents left on one node** |
| `faults` | 8965542 | 74012 | 135 | 8.3 s (24.8 s) | None |
| `faults` | 8965542 | 74013 | 138 | 21.1 s (20.6 s) | **Two late reports (4)** |
| `faults-work` | f2f102a | 74031 | 45 | | None |
| `faults` | f2f102a | 74032 | 137 | 20.1 s (15.2 s) | **Six late reports (4)** |
| `faults-rig` | f2f102a | 74033 | 45 | 4.0 s | None |
| `faults` | f2f102a with fb74c06's change | 74032 | 137 | 4.4 s (9.3 s) | None |
| `faults` | The same | 74041 | 138 | 4.6 s (10.0 s) | None |
| `faults` | c33e70b | 74051 | 138 | 9.9 s (11.9 s) | None |
| `faults-work` | c33e70b | 74052 | 45 | | None |
| `faults` | fb74c06 | 74071 | 137 | 4.0 s (10.2 s) | None |
| `faults-work` | fb74c06 | 74072 | 45 | | None |

The times in brackets are of reports made while etcd or the coordinators had no majority. Five runs are void. On the real machines, seed 74008 never got its load going, since its `witness` was in `/tmp`, which tied the job to one machine.
Seeds 74021 and 74022 were stopped because they had been started on the wrong commit. Seeds 74061 and 74062, on fb74c06, lost their records when the host's disk filled.

1. **A move dropped a lock, with no failure.** After `exec 9>lock; flock 9` in a managed shell, the agent held the lock, and the shell's `exec` left it to a real program. The rig's file system does not list its locks, and
   the agent noted only those that programs took themselves. So the program was moved, with a new and unlocked descriptor. We first blamed the moved program's clock, wrongly. Mended just before 1c4622b.
2. **An orphan whose parent was lost saw `getppid` give 1,** though its subreaper then collected it. Listings had the same code.
3. **That subreaper's `wait` could give `ECHILD`** while the orphan lived. The test for the last fault showed this one. [Both are mended](subreapers.md).
4. **Deaths reached the terminal up to 21 s late,** though the verdicts that we looked up took 4 s or less. The gateway held all the job's output until a view settled, and overlapping faults kept views from settling.
   It did so for ever after a client had once been silent for 250 ms, or had reconnected. Our first mend covered only silence. But a client also left its node at the end of a stall of the whole cluster, if another node woke first.
   Now a first connection never pauses, a later one only [until it has caught up](faults-found.md#last-words-that-passed-a-dead-processs-lines), and a client whose last search found nobody gives its own node another 1.5 s.
   A death just after a true reconnection can still be shown late.
5. **A dead process's lines came after the report of its death,** [when that pause ended](faults-found.md#last-words-that-passed-a-dead-processs-lines). Our mend dropped the held lines, which a second reader showed to be wrong too, and replaced.

**Not explained.** After the run with seed 74010, one node of 40 still had 45 idle agents, 30 s after the last job. Its daemon had never been restarted by a fault, ran under libfaketime, and had had its wall clock moved.
So its timer for ending idle agents may have been set wrongly, but that is a guess: the cluster was gone before we looked. No other run left an agent.

**Not checked.** `faults-farm`, `faults-scripts` and the soak. `faults-rig` after f2f102a, and real machines after 03b44c6. Revoked tickets, record locks, robust mutexes and timerfds while nodes fail.
Whether the jobs `funnel` and `turns` really made a pipe outlive its home, or had bytes lent at a death: the record shows only that their answers were right.
