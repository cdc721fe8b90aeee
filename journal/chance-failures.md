# Cases that held each other up

**The problem.** About one full run in two failed one case of 1,700 that keeps time, and never the same case alone. The last was `page-that-is-evicted-during-a-write-holds-up-no-other-program`, whose `date` made no step in 4 s. Each case has cores of its own.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| The agent's loop takes the lock of a stalled pipe | Up to 4,200 quick rounds, looking for a main thread in state D | None was |
| A page is evicted between the look at the page map and `process_vm_readv` | A delay of 5 ms before that call | The loop never waited there. By reading, that race exists |

## The cause

On a loaded machine the case failed with the same words. The agent was idle, and `date` was in state D, in `unlink_file_vma` during its `execve`.

Each fork, exec and exit takes a lock on every file that the process has mapped. The lock is the inode's, so all namespaces share that of libc. Some cases put hundreds of runnable processes on three cores. One of those is given the lock and then waits for a processor, and every program that starts on the machine waits behind it.

The first failure left no stack, so this is its likely cause and not a proven one.

## The change

The sandbox mounts private copies over the files that nearly all processes map: the libraries of `vpd` and bash, the locale, both shells and `sleep`.

We ran 60 loops of `/bin/true` on one core, and timed `/bin/date` for 7 s in another sandbox on another core.

| | Slowest `date` |
|---|--:|
| With no loops | 0.036 s |
| Shared files | 0.825 s |
| Private copies, two runs | 0.004 and 0.054 s |

`vp`, `vpd` and `vsh` are still shared, since they are 340 MB with their symbols. So are the kernel's locks on mounts and networks.

## A database that waited for the imitation

`committed-rows-stay-in-a-plain-database-on-a-file-server` failed a full run, and had once before, when it was "not ended after 25 s". On quiet cores it took 15 s.

We first blamed the slow waking of idle virtual processors. Loops that kept them awake changed nothing.

`nfs-like` waits 100 ms before it refuses a lock, since FUSE reports late that a file with a `flock` was closed. SQLite asks for its write lock while it holds a read lock, and gives that up when it is refused.
So each of the 120 commits waited for a rival that real NFS would have refused at once. With the option `prompt_locks`, the job takes 5 to 8 s. Its limit and its work are as before.
The case in WAL mode had timed out on a loaded machine too, and has the same option.

## Margins

We ran 1,000 cases at twice the usual load, and recorded how much of its limit each wait used. Apart from those that wait on purpose, none that passed used over 55%. Two failed.

| Case | Cause | Change |
|---|---|---|
| `twenty-thousand-queued-frames-may-each-have-a-log` | The agents read the list of mounts for each log. Their threads stood in `m_start`, at a lock that every mount on the machine takes, in whatever namespace. 0.3.0 failed alike | It runs alone. An agent now reads that list again only after a change |
| `node-that-was-idle-still-knows-which-textures-it-has-read` | Probably a newborn agent, which for a moment has the spawner's name: 3 listings of 480 had one | It takes the oldest |

## Other chance failures

All were on cores that other work had overloaded.

| Test | Cause | Change |
|---|---|---|
| `e2e_cluster` | Its glob followed every process's directory, and one was on a dead FUSE mount | It reads the links only |
| `make-does-not-give-0-when-its-shell-function-is-lost`, 3 of 257 | The move in its set-up was refused, probably between a fork and an exec | The set-up tries again |
| `e2e_vsh`: a lone `vsh` went on after SIGKILL. Also `lone-shell-goes-on-after-sigcont-and-ends-at-sigkill` | It looked for that only before each turn | [chance-4600](bugs/chance-4600.md) |
| `build-survives-a-drain`: a machine had "another `/usr/bin/cc`" | The drained node was the job's model | [chance-4601](bugs/chance-4601.md) |
| `frames-may-map-work-files-of-one-name-on-their-own-disks`, 6 of 20 | It passed only if `rm` came before a timer | [chance-4602](bugs/chance-4602.md) |
| `reader-of-an-empty-pipe-outlives-a-node-where-programs-keep-ending`, 1 of 18 | It passed only if one look at the pipe fell between two exits | [chance-4603](bugs/chance-4603.md) |
| `wrappers-of-queued-needs-outlive-a-machine`: 17 of 18 frames | [See below](#wrappers-that-had-not-come-back) | It waits for the wrappers |
| `program-that-maps-its-scene-allocates-as-fast-as-before`, and `...-after-a-realloc` | [See below](#idle-cores-are-slow-to-wake) | They run on one core |
| `far-pipes-give-what-the-kernels-do` | It had made 17 of its 28 trials, all rightly, when its 90 s ended. On a busy machine it takes 31 s, half of that in two trials of 9,500 short writes. It passed 16 of 16 with eight copies and eight busy loops on four cores | [It is judged by its progress](#how-slow-a-wake-each-wait-can-bear) |
| `faults_on_rig`: three idle spawners were left | Their machines no longer had the imitated NFS mount. A crash of `nfs-like` would leave its mount, so it had a signal or a failed read, or its folder was removed. Four more runs did not show it | Open. `nfs-like` now says why it unmounts |

`finished-job-counts-every-need-though-its-origin-dies-with-all-coordinators` needs a write to etcd within 200 ms, and has not failed. Its etcd is on a tmpfs. It passed 48 of 48 with eight copies and 12 or 16 busy loops on four cores.

## Wrappers that had not come back

The case gave the wrappers 2 s to return to their script, and then unplugged a machine. With six copies and 16 busy loops on four cores, they needed over 1.5 s in 4 runs of 30, and 2.7 s at most.
With no pause at all, 3 runs of 6 lost frames.

That is no wrong answer. A wrapper died with its node, and its parent was told. The script ends in a `wait` with no operand, which gives 0 on Linux too. `vp run` reported the loss, and `vp jobs` gave `exact` as false.
[Queued work](queued-work.md#the-shell-around-a-need) describes that interval. The case now waits until `vp ps` shows all the wrappers at home, and fails if that takes 20 s.

## Idle cores are slow to wake

The two programs make about 146,000 calls of `mprotect`, and each stops for the agent. We had guessed that they lacked processor time. They were slowest when their cores were idle, on a virtual machine whose other cores were busy.

| The first case's job, with a limit of 10 s | Time |
|---|--:|
| Four idle cores | 14.6 and 15.7 s |
| The same cores, with a busy loop on each | 3.8 s |
| One core, 10 runs | 2.2 to 3.3 s |

So the time goes into waking the other side's core. Both cases now keep to one core, with the same work and limits. With `protect` reading the mappings at each call again, both still fail.

A user on such a machine does meet the slower figure, so the cases as they were are kept as [chance-4604](bugs/chance-4604.md).

## How slow a wake each wait can bear

`frame-that-locks-its-log-pipe-for-each-line-is-not-slowed` failed a full run: 3,869 lines of 5,000 in its 15 s. It had used 41% of that limit in the count of [margins](#margins), so that count had missed it.
Its job makes 166,000 context switches, and takes 5 to 12 s on two cores, but 2 s on one. We blamed slow wakes, though that run measured none.

**One core was not enough.** The case failed the next full run too, with 1,419 lines. For those seconds the cases beside it also took twice as long as their neighbours in the order, so something slowed the whole machine. We do not know what.

So we counted the switches during each wait of about 1,900 cases, and divided the time that was left by them. This case could bear 25 to 77 µs more for each. Most of those near it run for a fixed time, and so do not care. The others:

| Case | Time and limit | Change | Looser in |
|---|---|---|---|
| That one | 5 to 12 s of 15 | It runs alone on one core, and judges the median line by the same 3 ms | It sees neither the wakes of [chance-4604](bugs/chance-4604.md) nor a slow minority of lines. Its bug cost each line 20 ms |
| `real-programs-open-one-log-on-the-server` | 10 to 33 s of 40 | Fails after 20 s without a line | Speed: up to 200 s in all |
| `far-pipes-give-what-the-kernels-do` | 30 to 47 s of 90, and one failure | After 60 s without a trial | Up to 290 s |
| `queued-detached-jobs-all-run` | 15 s of 30, and one failure | After 20 s without a frame | Up to 200 s |
| `program-may-map-and-rename-many-tiles` | 8 to 25 s of 30, and once over 100 | After 25 s without a tile | Up to 290 s. In single runs it took 15 s, and 0.3.0 took 5 |
| `many-bound-sockets-hold-up-no-other-job` | Its set-up: 76 to 94 s of 180 | After 30 s without a socket | Only the set-up |
| `node-with-a-long-queue-drains` | 18 to 28 s of 30 | It runs alone | It does not show the 30 s on a loaded host |
| `listing-of-a-full-farm-kills-no-node` | Failed in every run on three cores | It has all cores, and its set-up runs `seq` once for each shot | [chance-6601](bugs/chance-6601.md) |

An independent reader arranged a hang in each of the five that are judged by progress, and all five failed.

Loops of the idle class, to keep the cores awake, were rejected: the scheduler groups processes by session, so they would take a full share.

The same run found one true race, [chance-6600](bugs/chance-6600.md).

## A drain that was half reviews

`node-with-a-long-queue-drains` had taken up to 28 s of its 30, and then failed three runs in a row, with 13,000 to 45,000 of its 198,000 processes still to move. The last release passed beside one of them.
In the profile, the node that received the queue spent over a third of its time in `Ancestors::review`. Each arrival had it look at all that waited there within 100 ms, so the drain was quadratic.
The pause now grows by 10 µs for each that waits. With its set-up the case then took 28 s, beside 29 s for the last release, on a busy host. We did not find which change had used up the margin.

## A handler's turn goes by the clock

`handlers-that-pass-signals-on-by-sigqueue-keep-their-order` failed once among 48 cases at a time, on a host that was taking a fifth of our cores. A handler's turn ends after 10 ms of processor time, which includes what the host takes.
That is the likely cause, and is not proven. The cases about handlers' order depend on that clock, so they now have cores of their own.

## A twice-mapped picture that was not noticed

`picture-that-mprotect-makes-writable-on-the-file-server-gets-both-parts` failed in two of three runs of its whole tier, about 50 cases at a time: one frame's part was lost, and the job gave 0. It passed its 38 other runs, and 24 of 24 with 9c80b441, which is too few to tell the builds apart.
The code that watches such files has not changed. It goes by the file's time, and our guess is that the other machine's flush put that back before it was looked at. That guess was wrong: see [chance-7101](bugs/chance-7101.md).

## A handler's turn that ended early

`handlers-that-pass-signals-on-by-sigqueue-keep-their-order` failed now and then on a busy virtual machine: one handler of 0.4 ms was overtaken by the next signal. A longer run did so once in about 2,500 rounds.
A turn is 10 ms of the thread's processor time. With no vproc, a loop of that length was charged 5.8 and 6.9 ms in 2 of 90,000 runs there, so the host's stalls are sometimes counted as the thread's work.
Such a stall is charged all at once. So one look at the clock now counts for at most 4 ms, and a turn ends only after three.
That cause is inferred. The failure is too rare for a test to show the mend: neither build failed in 4,000 further rounds.

## Twelve children on one node

`e2e_detached` failed once as 70 suites were starting together: a script's twelve children all began on its own node. It passed 16 further runs under load.
We first blamed a new farm whose workers had not yet seen the shared folders. A second reader showed that this was wrong: the farm had served three tests, and the job was the first through a workstation that had just been rebooted.
We then made the test wait until a job with random placement had reached each worker. It failed again, just after that wait: the next job had begun on another node.

The cause was [chance-8000](bugs/chance-8000.md), and had nothing to do with load. We switched the workstation off for 2 to 3 s, and ran four jobs through it as soon as it was listed as up.

| | Reboots after which a job stayed on one node |
|---|--:|
| Before | 18 of 24 |
| With suspicions that end with their incarnation | 0 of 24 |

The wait is gone from the test.

## Two failures in four minutes

In one run of the fault tier, `twenty-thousand-queued-frames-may-each-have-a-log` queued only 8,032 in its 25 s, and the trap of `vanished-client-hangs-up-its-job` made no file within its grace of 2 s.
Both make files on the disk, where other programs were then removing gigabytes. That is our guess, and we have no measurement of it.
The first took 14.7 s just afterwards, beside 14.5 s for the build before. The second passed 16 runs, and its trap ran in all of 360 hang-ups. We also read the path by which a child's exit could have overtaken its parent's SIGHUP, and found no hole. [The lock on mounts](#traps-that-waited-for-the-lock-on-mounts) is a likelier cause than the disk.

## A worker that was the first process

`ShotCrossings` counted 14 crossings for 500 moved workers, where 12 are allowed, as soon as a node's record grew by a byte. The build before did the same under one seed of 18.
The trace showed the job's status leaving from node 16, and not from its origin: the 500 were drawn from all the job's processes, and had included its first. The test itself allows 14 for that. It now draws only workers.

The control of `need-with-local-tmp-has-its-own-folder` once asked to move a bash script just as its `sleep` was between `fork` and `exec`. The two then share the script's offset, and the move was refused, as the manual says.
The frame now has no script open, and such a move [now waits](bugs/chance-8101.md). Of 400 moves of bash scripts that kept forking, 5 were refused before, and none of 1,200 since.

## A torn line on a flooded terminal

`native_output` once found one thread's line cut by another's. We ran only its flooded terminal, twenty copies at a time on 32 cores.

| Build | Failures | Runs |
|---|--:|--:|
| 4fbc183f | 6 | 65 |
| 87b95373 | 4 | 53 |
| Halting the pump before an interruption whenever the terminal has bytes | 7 | 143 |
| That, and waiting for every interrupted thread, whatever its state | 0 | 143 |
| Waiting only for those that `/proc` shows as stopped | 1 | 187 |

So it was old, and our first guess was wrong. After eight looks, a halting pump gave up on each thread that was neither running nor asleep. That took in one which had just stopped, before the agent had heard of it.
Its half of a write could then not be undone, and the rest followed other lines. Such a thread is now awaited, for about a second at most.

A thread that is blocked in the kernel for a moment was given up in the same way. To wait for all of those would wait for a stalled file server too, so only those that may be in a write to the terminal are awaited: [chance-8801](bugs/chance-8801.md).
That this explains the one failure in 187 is inferred. On six busy cores the flood failed neither before that change (52 runs) nor after it (53).

## Connections that the farm's start had left

`e2e_gateways` allows a shot on 20 nodes to call 10 of them, and once counted 11. It counted every connection, and a machine's gateway changes as its nodes join and as coordinators are chosen. An idle connection stays for ten minutes.
On busy cores it counted 4 to 12 nodes in 24 runs, and over 10 in two, whose shots had called none. It now counts the connections whose bytes grew during the shot: 1 to 5 nodes in 35 runs, with the same limit.

## A limit that the records had crept up to

We had the suites log both sides of each comparison, and each wait that used over a fifth of its limit. One bound was near: `e2e_memory` measured 1,896 KiB of its 2,048, and failed once in 24 further runs.
[The listing now leaves less](coordinator-memory.md#and-again-until-the-test-failed-by-chance), and the test is unchanged. The next field in a job's record should go in a `Box`.

## New seeds in every run

`make test` draws new seeds for 30 simulated tests of membership, room, frames, the ledger and steering, for `sim.random` and `sim.job_control`, and for five files of scenarios. So a rare bug fails it by chance.
To fix those seeds would hide such bugs, so we kept them, and ran more. One run's worth takes about 400 s of processor time.

| Tests | Seeds, as a multiple of one run's | Failures |
|---|--:|---|
| `sim.random`, `sim.job_control` | 1.7 | None |
| The scenarios | 5 to 7 | None |
| `RoomUnderFaults`, and membership's random faults | 8 | None |
| A forgotten daemon | 1,400 | 2 of about 3,500 seeds, and none of 25,000 once mended: [chance-8001](bugs/chance-8001.md) |
| Kept frames and their licences | 200 | 2 of about 15,000 seeds, and none of 25,000 once mended: [chance-8002](bugs/chance-8002.md) |
| The other 26 | 13 or more | None |

Both were the product's bugs, and together would have failed about one run in 27. The first three rows are too few to show a failure in one run of ten.

The models and the other simulated tests have fixed seeds. So have the fuzzers, which we did not run again. `agent`, `net` and `daemon` use real clocks, and each passed 15 of 15 on overloaded cores.

`Locks.HoldAndPassOnWhileNodesKeepFailing` fails on seeds 270 and 388, which `make test` does not use. Even seeds lose 2% of packets. In these two, lost heartbeats cost a coordinator its seat before the first claim.
The registrars then await a muster, which awaits a silent node's verdict, and the test allows 2 s. With 21 s for those first claims both seeds pass, so no lock is given twice. We left the test as it is.

## Cases that passed only if they were quick

We ran the tier `results` on five overloaded cores, and two of its 1,002 trials failed.

| Case | Cause | Change |
|---|---|---|
| `open-temporary-file-shows-what-a-frame-wrote`: 3 of 4 | It mounted an empty folder over a running farm's `scratch`. The nodes rightly stop taking work, so it passed only if its job began first. With a pause of 2 s it always failed | The script's `TMPDIR` is on that mount, and `scratch` is elsewhere. It passed 24 of 24, and fails if the mount is not refreshed |
| `removed-folder-is-not-its-successor` | `ls` saw the stand-in folder that the start of its own pipeline's `grep` makes for a moment: 21 of 4,000 listings | It lists first: none of 4,000. It still finds a stand-in that is left |

To find more like the first, we ran the tier again at two cases to a core, with a pause of 1.2 s before each of a case's first four commands, and of 0.8 s after one in the background. None of 1,006 trials failed.

## The fault tier on crowded cores

We made 3,727 runs, of about 1,000 of the tier's cases and their controls, mostly 16 to 22 at a time on seven cores of a busy machine. `--own-cores` would run three there. Those that load a neighbour or run alone were left out.

| Failure | Cause | Change |
|---|---|---|
| `job-is-hung-up-when-a-client-without-a-node-is-killed` and `stopped-client-keeps-its-job-through-resets-until-it-is-killed`, once each | [The lock on mounts](#traps-that-waited-for-the-lock-on-mounts), by the measurements below | None in the cases |
| `retried-needs-of-a-makefile-outlive-a-machine`, once: 15 of 18 frames | It gave the recipes' shells 2 s to [come back](#wrappers-that-had-not-come-back) | It waits for them, for 20 s at most. So it no longer shows the 2 s |
| `ctrl-c-on-a-long-queue-takes-time-in-proportion`, once: 4.3 s of 4 | Starvation: the whole case took 19 s and not 7. With less crowding Ctrl-C takes 1.5 s | None |
| Two cases that upgrade a farm under kept frames: "the node's answer was damaged" | Our copy of the binaries mixed two builds whose messages differ. With one build they passed 9 of 9 | None |

These had each failed earlier, and were run by themselves.

| Case | Cause | Change |
|---|---|---|
| `running-programs-heed-mounts-that-come-and-go` | Any mount on the machine spoils a cached lookup | [chance-8100](bugs/chance-8100.md) |
| `finished-frames-keep-their-figures-when-their-node-dies-later` | A sum of fractions, in another order | [chance-8102](bugs/chance-8102.md) |
| `farm-with-thousands-of-tagged-nodes-on-record-reports-deaths` | Its script began on any of four nodes, and it kills one of them | The script begins on node 1 |
| `many-jobs-do-not-make-a-view-stop-the-farm` | Unknown, and only read. It compares times within 50 ms, so it needs quiet cores. It is not in `.ci/run` | None |

An open bug's case that passes by chance does not fail a run. One that fails in its set-up does, and so does its control. Neither a pass nor such a failure came in 120 runs of open cases.

**Margins.** Thirty-nine cases used over 60% of a limit at least once. Most of them wait on purpose, for a timer. These do not, or have little to spare.

| Case | Used | Why |
|---|---|---|
| `node-whose-work-hangs-is-reported-in-time` | 8.6 to 9.5 s of 10, in 48 runs | The product's own 5 s and 4 s. A stall of half a second at the wrong time could fail it |
| Four that restore the store and reboot a member | 4 s or 10 to 11 s, of 15 | In the two logs that we read, etcd loses a new member's first proposal, and makes it again after 7 s |
| `kept-frame-gives-no-wrong-answer-about-files` | 45 to 104 s, where the sandbox counts 90 by its own sleeps | Crowding |
| `jobs-that-end-as-etcds-leader-fails-are-not-put-down-to-node-failure` | 119 and 189 s of 200 | Crowding: it runs 1,300 jobs |
| `queued-jobs-outlive-drains-and-a-lost-machine-among-unlike-ones` | Up to 38 s of 50 | Crowding |

## Traps that waited for the lock on mounts

Three cases see a hang-up by a file that the job's trap makes, within the grace of 2 s. With a long grace, on crowded cores, the file came after all of about 500 hang-ups. Only its time varied.

| The trap | Hang-ups | Time to the file |
|---|--:|---|
| `echo >file`, in a job from a workstation | 120 | 0.23 to 1.15 s, and 0.62 in the median |
| `touch`, after the submitting machine's daemon has died | 150 | 0.02 to 3.3 s, and 0.4 in the median |

Even the first has to start three agents: the job has none while it waits, and two other machines are asked about the file. We sampled the blocked threads meanwhile.
Of 953 samples, 951 were in calls that take the kernel's lock on mounts, and one was at the disk. That lock is the whole machine's, so a case that starts agents on overloaded cores holds up those on all others.
This is the likely cause of the failure of `vanished-client-hangs-up-its-job` in a full run. That failure left no stack, so it is not proven.

- An agent read its mounts again for each stocktaking and each question about a folder. It now uses the list that it keeps: 4 readings on two such machines for a short job, and not 18. We did not time that by itself. The spawner's calls remain.
- `vanished-client-hangs-up-its-job` now runs alone, with the same limits. That adds over two minutes to a run, and it no longer shows the 2 s beside other cases.
- A grace of 10 s for all three was tried and taken back. It would pass a trap that vproc itself held up.

## Every suite, eight times

We ran all 73 suites 8 or 9 times each, mostly 5 to 14 at a time on six cores, where CI has 8 on 32. The build changed between the passes. Of 591 runs, two failed because of how we had copied the tree, and one by chance:
a JVM aborted after a move, which was [chance-8802](bugs/chance-8802.md). With its fix `test_jvm` passed 38 of 38, which is too few to tell the builds apart. The trace is the evidence.

Those passes showed neither the failure of `e2e_gateways` nor that of `e2e_memory`, which took two dozen copies of each. So a suite that fails one run in 30 may remain.

## A cut that the links went round

The scenario `passed-on-by-the-dead` failed for 5 new seeds in about 9,600, so it failed about one `make test` in twenty. It cuts node 5 off from node 4 alone, and expects a process to stay on 5 since its tracker, on 4, cannot hear of the next move.
But links go round a break. In those seeds a detour was found within the 100 ms, the tracker confirmed the move, and the process rightly left. The same seeds fail on earlier builds of this release.

Node 4 is now deaf to all data until node 5 has crashed, so no detour exists. The steps, times and expectations are the same. It passed 8,000 new seeds. Without that fault it fails for 50 of the first 100 seeds, as the old one does without its cut.
