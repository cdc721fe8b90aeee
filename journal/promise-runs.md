# Runs of the promise check

`make promises` runs `tests/promises/check`, which records what clients send and get while nodes fail, and judges that record against
the list of promises (`tests/promises/list.md`). Every run is here, failed and void ones too. Each seed was run once, on four cores of a machine that was busy with other work.

| Seed | Build | Options | Faults | Jobs | Broken | The bugs behind that |
|---|---|---|---|---|---|---|
| 510101 | 6dfbdea | `--seconds 90`, both rigs, before the additions below | 42 | 1,093 | P73, P88, P98, and a false alarm for P2 | core-9, faults-6, faults-9 |
| 510102 | 6dfbdea | Machines, 6x2, `--crowd`; only the new clients, canaries and logs, and six of the new plots | 17 | 132 | P10, P12, P13, P18, P20, P21, P40, P41, P54, P71, P77, P103 | core-1, files-10, membership-3, membership-5, security-6, streams-1 |
| 510103 | 6dfbdea | `--seconds 45 --shape 6x3`, both rigs | 51 | 1,558 | P2, P10, P12, P13, P18, P20, P21, P41, P49, P54, P73, P77, P88, P103. **Also void,** since the judge of P15 saw nothing | core-9, faults-6, files-10, membership-3, membership-4, membership-5, security-6, streams-1 |
| 510104 | 6dfbdea | Machines, 7x2, `--crowd --seconds 100`; mixtures, drains and stalled files | 35 | 808 | P19, P20, P21, P54, P71, P77, P88, P103 | core-1 (records expire within seconds), faults-6, files-10, security-6, streams-1 |
| 510105 | 6dfbdea | Machines, 10x1, `--workers 400`; a lone pause, an unplugged client, etcd's disks and a lasting drain | 9 | 359 | P20, P21, P54, P77, P88, P103 | faults-6, files-10, security-6, streams-1 |

6dfbdea is f0d7619 with the next version of the nodes' protocol, and has none of the fixes. Breaches were matched to bugs by their symptoms, from the first few of each judge, and were not traced.
Seed 510103 had two spells of 1.5 s or more in which a daemon or the check got no processor.

## What was added after the first run

- **Work.** An ordinary user's job that tries root's files, and a stranger who meddles with it. Appends and rereads on mounts with NFS's caching. A client that is interrupted while its output is unread.
  With `--crowd`, forty users first fill the list of finished jobs, and a record must then last for ten minutes from its job's start (60 s in the runs above).
- **Faults.** A file server that stalls. A machine that reaches one coordinator, a coordinator that hears no heartbeats, and one that cannot call etcd. A stall of etcd while forty jobs end.
  Drains and stops beside slow nodes, and a drain that lasts. A lasting fault is mended only when a bystander has been served, or has waited 30 s, and it excuses only the machine that it struck.
- **Judges** for P21, P53, P54, P56, P62, P65, P67, P69, P75 and P118, most of them in part. 38 promises still have none.
- **Less is let pass.** A death that is reported late while etcd has no majority is now a breach. A full run is void if any judge had nothing to look at, and every rare kind of fault comes at least once.
  Seed 510103 was void for want of a lone fault, so that kind is now among them.
- **The false alarm.** A job was hung up because its connection was reset while its client was stopped. That is counted under P87, but `moves_tell_the_truth` took the end of its processes
  for a move that had lost them. It now stops following such a job at the reset.

`check --selftest` plants 79 errors for the 54 judges in two kept records, of which the second is that of seed 510102.

**Not met in any run:** core-3, core-15, core-16, streams-8 and membership-18, so a clean run does not show that those are mended. Their cases do.
The stalled file server broke nothing, and nobody has seen its judge fail except on a planted error. P116 was never exercised.

## On the fixes

These were run by someone who had written neither the fixes nor the check. Seed 520101 shared its cores with builds, and the others with a full `make test` too, at load averages of up to 140 on 32 cores.
A run that is void shows nothing by what it lacks, since starvation excuses any death and most delays.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 520101 | 914f851, which lacks the fixes of streams | `--seconds 45 --shape 6x3`, both rigs | 65 | 1,692 | No breach, but **void:** starvation excused 37% of one half and 95% of the other |
| 520102 | 15b9b13 | Machines, 6x2, `--crowd --workers 400 --seconds 45` | 35 | 957 | **P13 and P18 broke,** for one slow log. **Also void:** starvation excused 70%, and three judges saw nothing. P87 and P106 were excused: faults-4 and [promises-1](bugs/promises-1.md) |
| 520103 | 15b9b13 | Machines, 6x2, `--crowd --seconds 100`; nine clients, mostly of streams; drains, crashes, pauses, and a stall of etcd as jobs end | 23 | 104 | **P13 and P18 broke,** for one slow log. Starvation excused 14% |
| 520104 | 1ce4394 | Machines, 6x3, `--workers 400 --seconds 45` | 37 | 1,116 | **P13 and P18 broke,** for one slow log. **Also void:** starvation excused 94%, and two judges saw nothing |

**The slow logs** had not hung. Each was still appending, at about 25, 80 and 25 lines a second, when the check's patience ran out, and the second had just written its last line of 4,000.
An append to a file that several nodes hold waits twice for its deputies, and we put the slowness down to those cores. That is not proved: seed 520101 was starved too, and had no such breach.
Alone on the same cores, 1,000 such appends took 1.9 to 2.4 s on 6dfbdea and 1.8 to 2.8 s on the fixed build (three times each). The judge was left as it is.

**No full run on the fixes has been both clean and valid.** One on idle cores is still owed.

**`make faults-work`,** seed 520201, on 15b9b13 and the same crowded cores, with [its stricter checks](readings/promises.md): 45 faults and 267 jobs. **It failed.**
- `everything_finishes`: one `vp run` gave 75 and did not start, because a healthy node turned its ticket away, 3 s after that node had loaded the last step of the change of the secret. The older check excused this by a fault elsewhere.
  That is [promises-2](bugs/promises-2.md).
- `shared_logs_survive` excused one job, which is [promises-1](bugs/promises-1.md). Every other check had cases, and held.
- The first judging of the record stopped at a mistake in the new checks. The same record was judged again.

## On the last fixes

These were run on d4e90fe by someone who had written neither the fixes nor the check, on four cores that nothing else used. The last five were aimed at what the first two had found.

| Seed | Options | Faults | Jobs | Result |
|---|---|---|---|---|
| 530101 | Machines, 6x3, `--seconds 45` | 39 | 1,002 | **P12, P13 and P18 broke** (promises-3), **P21 and P54** (promises-4) **and P73** (promises-5). **Also void,** since `jobs_end_through_a_stall` saw nothing. Starvation excused 12% |
| 530102 | Machines, 7x2, `--crowd --seconds 45` | 41 | 1,103 | **P9 and P39 broke** (membership-18), **P19, P20 and P72** (promises-6) **and P80** (promises-7). Valid, with no starvation |
| 530103 | Local, 18 nodes, `--seconds 60` | 38 | 907 | No breach and no starvation, but **void,** since `leavings_are_brought` has nothing to see on that rig |
| 530104 | Machines, 6x3; one deaf coordinator | 3 | 4 | No breach |
| 530105 | Machines, 6x3; takeovers beside drains | 27 | 84 | No breach |
| 530106 | Local; small shots beside pauses | 4 | 108 | No breach |
| 530107 | Machines, 7x2; short jobs and an unplugged client | 1 | 44 | No breach |
| 530108 | Machines, 6x3; the three lasting faults, with strangers, takeovers and shots | 9 | 75 | No breach |

**No full run on the fixes has been both clean and valid.** Five bugs are new. Each was seen once, none came again in the aimed runs, and none has a test yet.
Their causes are from the records and from reading the code, and were not traced. We do not know whether they are older than the fixes.

- **promises-6: a job's status changed after it was told.** A client's link was down for 45 s. It came back, got all 31 lines, and `vp run` gave 0 and said nothing. From 1.4 s later `vp jobs` gave 1, with "some of the job's output was lost".
  A record takes in notices even after its end, and such a notice turns 0 into 1. Why this one was made is not known.
- **promises-4: a job's TMPDIR was removed twice,** the second time with a file that its owner had since put in a new folder of that name. The job's first node was restarted 1 s after the job's end, and the file went when the view next settled.
  `ScratchFolders::adopt_from` takes over every listed job whose node has died, even one whose folder has gone. The judge blames a stranger's `vp wait`, but that only looks.
- **promises-7: a worker missed Ctrl-C.** A real program that was started with `&`, and set its handler for SIGINT within 50 ms of the key, got neither SIGINT nor SIGTERM. The job waited out its grace of 60 s, and gave 137.
  We suspect that `follow_action` counts the signal as caught before the program's call has taken effect.
- **promises-3: a coordinator's machine that receives no UDP can hold up the farm.** Its nodes 2 and 3 took the seat in turn, died and rejoined: 21 views in 38 s. Ctrl-C killed a bystander's first process at once,
  but `vp run` and `vp ps` waited for 30 s, until the fault was mended. The effect is that of core-14, from a single fault. In seed 530104 the machine's nodes died together, and stayed out.
- **promises-5: `vp attach` was turned away** with "another client has attached to the job", and the old client kept the job. The old client's node began to drain at that moment, so it was reconnecting.
  Both attachments can get the same sequence number, and then the higher node wins. The next `vp attach` worked.

**The slow logs were the crowded cores' doing.** All 44 jobs with a log of 4,000 lines ended in time here. Twenty lines took 0.055 s in the median log of seed 530101, and 0.44 s in the log that was given up in seed 520104.
They took 0.035 s in seed 510103, before the fixes, so appends under load may have become slower. That is one run of each, with different faults.

**The last changes to the judges** were read again. The ten minutes under `--crowd`, the voiding of a starved run, and the rewriting of `tests/faults/work/verdicts.py` are as strict as what they replaced, or stricter.
An earlier change to that file (29a8b1d) is looser: `survivals` excuses the failed append of [promises-1](bugs/promises-1.md), and still does.

## With more judges and fewer excuses

These were run by someone who wrote none of the fixes, on four cores of their own.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 610101 | 513b4df | Both rigs, 6x3, `--seconds 60`, before the changes below | 69 | 1,734 | No breach, but **void:** starvation excused 78% and 65%, and two judges saw nothing |
| 610102 | 513b4df | Machines, 7x2; the new clients, with drains, crashes, no TCP and a new secret | 22 | 127 | **P113 broke** ([promises-12](bugs/promises-12.md)) |
| 610103 | 513b4df | Machines, 7x2, `--seconds 60 --workers 400` | 52 | 1,209 | **P12, P13 and P18** (promises-3), **P73** (promises-5), **P99** ([promises-10](bugs/promises-10.md)), **P106** (promises-1) **and P113 broke.** A false alarm for P23. **Also void:** starvation excused 49%, and two judges saw nothing |
| 610104 | 513b4df | Both rigs, 7x2, `--seconds 60 --workers 1000` | 99 | 2,463 | Valid. **P11 and P25** ([promises-11](bugs/promises-11.md)), **P19, P20 and P72** (promises-6), **P87** (faults-4), **P99, P106 and P113 broke.** A false alarm for P143 |
| 610105 | 513b4df | Machines, 10x1, `--crowd --seconds 100 --workers 1000` | 68 | 1,429 | Valid. **P20** ([promises-13](bugs/promises-13.md)), **P11, P25, P99, P106 and P113 broke** |
| 610106 | 513b4df | Machines, 7x2; ties and clashes, with drains and crashes | 18 | 25 | No breach |
| 610107 | 12cf55f | Machines, 6x3, `--seconds 90 --workers 1000` | 60 | 1,515 | Valid. **P12, P13 and P18** (promises-3), **P19, P20 and P72** (promises-6), **P11, P25, P99, P106 and P113 broke** |
| 610108 | 12cf55f | Local, 18 nodes, `--seconds 70 --workers 1000` | 47 | 1,064 | Valid. **P11, P25, P99 and P106 broke** |
| 610109 | 99fc882 | Machines, 7x2, `--seconds 70 --workers 1000` | 61 | 1,293 | Valid. **P11, P25, P99 and P113 broke** |
| 610110 | 765ae4b | Machines, 6x3, `--seconds 70 --workers 1000` | 55 | 1,299 | Valid. **P73** (promises-5), **P11, P25, P99, P106 and P113 broke** |
| 610111 | 79abac9 | Machines, 7x2, `--crowd --seconds 50 --workers 1000` | | | **Void** at the time: it was stopped after 11 minutes, and was judged only later (see below). Two logs and one `sums` outlasted the check's patience, which would break **P13 and P18** |

Seed 610111 became several times slower after about 200 s, and the machine's load average was 155 on 32 cores when we looked. Two of those three jobs were still printing, and the third had no process left.
The next section shows that the load was to blame. Six full runs were valid, and **no full run was clean.**

**Runs were void by the check's own fault.**
- *Starvation.* One loop both scanned `/proc` and timed itself, and the scan alone could take over a second beside the check's other threads. It also took the kernel's sum of a daemon's waits for one long wait.
  In three such spells of seed 610103 that we looked into, every `vp nodes` was answered within 0.6 s, and no canary paused for 1.5 s. Now a daemon is starved only if it could run and has not run at all for 1.5 s, and the check only if a loop that does nothing else is that late.
  That excuses less than before. The false spells had also left `jobs_end_through_a_stall` and `silent_nodes_hold_up_no_signal` with nothing to judge.
- *`leavings_are_brought`* skipped the local rig, and a judge that sees nothing voids a run. It now judges that rig too, where the files must be found just the same.

**Excuses that hid broken promises** are gone: `gone` for a process that is still listed, and `unknown` (P25); a hang-up after a reset (P87); and `EIO` with a notice (P106).
A line that goes to both an old client and a new one breaks P99, unless the old one was cut off or its node may have died.

**New judges** look at P43, P58, P59, P97, P104, P110, P112, P113, P117, P120, P121, P127, P128, P130, P137, P138 and P143. With them came a change of the secret, revoked tickets, needs that queue behind an heir, pipes that are idle or have lost their reader,
`vp run | head`, input that is read only in part, large files that are watched from outside as they are brought, children whose files clash, and programs that cannot move.
`check --selftest` plants 98 errors for the 68 judges. Its two new records are those of seeds 610102 and 610106. Two judges need separate machines, and do not void a local run.
Twenty-one promises still have no judge. Faults can touch P50, P131, P132, P141, P145 and P148 of those.

**The false alarms.** For P23, a crash came 1.4 s after its record, and a canary was told to exit in between. The judge now goes by when a daemon died. For P143, `VP_NODE` named a node that had been stopped, so the job never began.

## On the merged fixes

These were run by another person who wrote none of the fixes, on four cores of a busy machine. The check is as in the last section, but for its `PATH`: see [the reading](readings/promise-check.md).

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 610111 | 79abac9 | The record of the run above, which had reached its end | 57 | 2,124 | **P1** ([promises-20](bugs/promises-20.md)), **P11, P25, P99, P106 and P113 broke.** P13 and P18 broke for three slow jobs |
| 610111 | 8a7372a | The same options again | 70 | 2,035 | **Void:** starvation excused 27%, and three judges saw nothing. **P1** (promises-20), **P98** ([promises-21](bugs/promises-21.md)), **P11, P25, P99, P106 and P113 broke.** P13 and P18 broke for eight slow jobs |
| 620101 | 3d95463 | Both rigs, 6x3, `--seconds 60 --workers 1000` | 96 | 2,427 | Valid. **P1** (promises-20), **P110** ([promises-22](bugs/promises-22.md)), **P18, P33, P63 and P98** ([promises-23](bugs/promises-23.md)), **P15, P31** (see below), **P99, P106 and P113 broke** |
| 620102 | 8a24290 | Machines, 7x2, `--crowd --seconds 50 --workers 1000` | 54 | 1,054 | Valid. **P18, P63 and P98** (promises-23), **P1** (see below), **P99, P106 and P113 broke** |

**Seed 610111 was slow because its machine was.** Beside the repeat, a fixed loop was timed every 15 s on the same cores. While the load average was over 140, it mostly took 80 to 120 ms of *processor* time, and the run ended about 200 calls in 20 s, from its first minute.
At 630 s the loop fell to 50 ms, and the same daemons at once ended about 600 calls in 20 s, as 513b4df did in seed 610105. A profile of the slow part had no function above 2%.
Of the repeat's eight slow jobs, seven had printed within 6 s of being called stuck. The eighth, `torrent-4251`, prints nothing while it works. It was given up at 81 s, when others of its kind took 28 to 72 s, so a hang is not ruled out.

**P15 and P31 in seed 620101 are a cost of [moves-50](bugs/moves-50.md).** Four real canaries answered signals over 4 s late. Such a canary answers between its appends to a shared file, and all four had fallen silent 2 s before the first of those signals, while a fifth went on.
By reading, an opening for appending must go to the log's keeper, which it can do only in a settled view, and three overlapping failures kept the view unsettled for 7 s. So any node's failure can now hold up such an `open`, although the keeper is healthy.
We take it that the signals themselves were not late, but the record cannot show that. The judge is unchanged, and will say so again.

The check's real programs ignore a failed write, so a line that is lost with `EIO` and a notice is named as a breach of P1, and not of P106.
One such line was lost in seed 620102, after the fix of promises-20. Its writer was leaving node 4 as that node and three others were killed within 0.8 s, and the job gave the notice for a lost file.
We suspect that the log's keeper and its deputy both died: see [streams-110](bugs/streams-110.md).

**No run was clean.** P11 and P25 held in the last two, which have the fix of [promises-11](bugs/promises-11.md). No run has the fix of promises-10.

## On the source of 5ce6a9b

These were run by a third person who wrote none of the fixes, each on six cores of their own, with the check unchanged. No run had a spell of starvation.

| Seed | Options | Faults | Jobs | Result |
|---|---|---|---|---|
| 630101 | Machines, 6x3, `--seconds 60 --workers 1000` | 57 | 1,334 | Valid. **P110** (see below) **and P113** (promises-12, three times, each with a killed reader) **broke** |
| 630102 | Machines, 7x2, `--crowd --seconds 50 --workers 1000` | 58 | 1,413 | Valid. **P98** (see below), **P106** (promises-1, once) **and P113** (promises-12, once in each of its ways) **broke** |
| 630103 | Local, 18 nodes, `--seconds 45 --workers 1000` | 32 | 991 | Valid. **P106 broke** (promises-1, once) |

**No run was clean.** P11, P25 and P99 held in all three, so neither promises-10 nor promises-11 came again. The first two runs had 105 attachments each.
The breaches of P106 and P113 were matched to their bugs by their symptoms, and were not traced. P42 was not exercised on separate machines.

**P110 in seed 630101 is not explained, and has no case.** The reader of `dry_pipe-2868`, a managed shell, had emptied its pipe at 105.0 s, just after a stall of every node. It was on node 4 by 107.8 s.
The pipe had been made on node 17, where its writer, a real program, still was. That node began to drain at 108.8 s and was killed 0.1 s later, while two other nodes were paused.
The reader was moved to node 15 at 110.1 s, after the verdict, and was killed for lost input by 110.5 s, as the last pause ended.
That is the symptom of [promises-22](bugs/promises-22.md), but not its order of events, since this reader was elsewhere for at least a second before the node died.
It may be that a move does not carry the assurance that a pipe is empty, or that the drain exposed the pipe again as it began to move the writer. Neither was shown.
One attempt to stage the first gave the reader its end of file, on this build and on 513b4df, but its move had not been answered after 2 s. So we do not know whether this is older than the fixes.

**P98 in seed 630102 is very probably a client that Ctrl-Z had stopped.** The first process of a `vp shell` was killed by node failure, and the check pressed Ctrl-Z 0.08 s after the client had said so.
The job was listed as finished within 2 s, but the client had not ended 105 s later. With no shell left, Ctrl-Z stops the whole job and the client, as it does for `vp run`, and the check never continues that client.
Staged by hand, the client was stopped two times of two, and gave 137 once it was continued, both on this build and on 513b4df. Without the key it ended by itself.
The record does not hold the client's state. The check is unchanged, and will say so again if its key falls there.

## With thirteen more promises judged

These were run by a fourth person who wrote none of the fixes, on four cores of a machine whose load average was 120 to 180.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 710101 | 65b4eea | Machines, 6x3, `--seconds 60 --workers 1000`, before the changes below | 54 | 1,745 | **Void:** starvation excused 50%. **P98** (promises-23) **and P113** (promises-12, three times) **broke** |
| 710110 | 65b4eea | Machines, 7x2; the new clients and plots, with crashes | 7 | 113 | No breach |
| 710102 | 65b4eea | Machines, 7x2, `--crowd --seconds 50 --workers 1000` | 62 | 1,823 | **P106 broke** (promises-1, twice). **Also void,** since no drain finished within 4 s, which left `drained_nodes_stay_empty` idle |
| 710103 | 65b4eea | Machines, 10x1, `--seconds 90 --workers 1000` | 74 | 1,757 | **P113 broke** (promises-12). A false alarm for P33. **Also void,** since `silent_nodes_hold_up_no_signal` saw nothing |
| 710111 | 65b4eea | Machines, 7x2; twelve interactive shells and the new clients, with crashes | 45 | 136 | No breach |
| 710104 | 65b4eea | Local, 18 nodes, `--seconds 70 --workers 1000` | 36 | 1,324 | Valid. **P106 broke** (promises-1, three times) |
| 710112 | 65b4eea | Machines, 6x3; twenty idle pipes at a time, with drains, crashes and mixtures | 46 | 498 | No breach. The P110 of seed 630101 did not come again |
| 710113 | 65b4eea | Machines, 7x2; programs that append as they move, with volleys and drains | 47 | 331 | No breach. The lost line of seed 620102 did not come again |
| 710114, 710115 | 65b4eea | Machines, 7x2; the new clients, sabotaged on purpose (see below) | | | Broken, as they should be |
| 710105 | 65b4eea | Machines, 6x3, `--seconds 90 --workers 400` | 67 | 2,435 | Valid. **P19, P20 and P72** ([promises-41](bugs/promises-41.md)), **P15 and P31** (see below), **P18, P33, P63 and P98** (promises-23) **and P106** (promises-1) **broke.** A false alarm for P13 and P18 |
| 710106 | 65b4eea | Machines, 7x2, `--seconds 90 --workers 400` | 66 | 1,766 | Valid. **P15 and P31 broke** (see below) |
| 720101 | ef3e65f | Machines, 6x3, `--seconds 80 --workers 400` | 50 | 1,856 | Valid. **P33** ([promises-42](bugs/promises-42.md)), **P13 and P18** (a slow log) **broke** |
| 720102 | 96b9bb4 | Machines, 7x2, `--crowd --seconds 70 --workers 1000` | 56 | 1,925 | Valid. **P19, P20 and P72** (promises-41), **P33** (promises-42), **P13 and P18** (a slow log) **and P11** (see below) **broke** |
| 720110 | 34e3487 | Machines, 6x1; logs, locks and appends, with drains and volleys. It shared its cores with seed 720102 | 30 | 71 | **P106 broke** (promises-1). A false alarm for P143 |
| 720103 | 34e3487 | Machines, 6x3, `--seconds 45 --workers 400` | 56 | 2,181 | Valid, with some starvation. **P20** (a lost line: see below), **P106** (promises-1 once, and once with the notice for a lost file), **P13 and P18** (two logs, not looked into) **broke** |

In seed 710101 the check itself got almost no processor for six minutes, while no daemon was starved. We did not find what had taken it. Since seed 710102, the second and third tries of the lasting drain may take 10 and 30 s.

**New judges** look at P29, P50, P57, P60, P90, P94, P131, P132, P134, P141, P145, P147 and P148. With them came three plots: the daemons' wall clocks jump, a node that takes no work is switched off under its detached jobs,
and a tap on the switch reads the traffic and replays a dead node's heartbeats, whole and damaged. A jump of the clocks is recorded as no fault, so it excuses nothing. One sender of signals now goes through the Python client.
`check --selftest` plants 119 errors for the 80 judges. Its new record is that of seed 710110. P16, P17, P34, P61, P142, P144, P146 and P149 still have no judge.

**P15 and P31 in seed 620101 were no false alarm.** The handler itself runs late, which is [promises-40](bugs/promises-40.md). The judge stays as it was.

**P98 in seed 630102 was the check's fault.** With no shell left, Ctrl-Z stops the whole job and its client, as P82 promises, and the check never said `fg`.
Now it continues the client, but only if the client has said that the first process was killed and is seen stopped, and only once for each Ctrl-Z that the shell never answered. The client must then end within the same time as before.
That happened once in seed 710111, among 37 shells that lost their first process, and the client gave 137.

**Three more false alarms are mended.**
- P33, seed 710103: a revoked ticket that was also older than the secret gave 75 and "does not know this ticket". No node can prove more to its holder. Only that answer to that user's ticket, after a change of the secret, is now let pass.
- P13, seed 710105: the new job `backlog` lost its first process, which was to continue a stopped child. That child's group had been an orphan from the start, so no hang-up was due. The check now kills such a job, which must then end.
- P143, seed 720110: the client's machine had one node, which had been drained and stopped, so the job never began. That is now treated as a `VP_NODE` that names a stopped node already was.

**The new judges can fail on a real cluster.** In seed 710114 the rig or the jobs were sabotaged: no access lists, no `--need` that matches, no locking, a Python client that forgets its request ID, and so on. P57, P90, P94, P132, P134, P141 and P148 broke.
P145 did not, although its node took work, since nothing had happened to be placed there. The trial now offers that node work, and P145 broke in seed 710115. The judges of P29, P50, P60, P131 and P147 have failed only on planted errors.
Since seed 710103, the lone pause brings four jobs of canaries, so that some signal can be timed.

**Not settled.**
- *A line was lost with status 0 and no fault* in seed 720103. Eight frames of `appends-154` each appended a line on a mount with NFS's caching, and the second frame's is missing.
  No other run in this table showed that, and only seeds 720103 and 720110 have 9bc97cc, which changed how a log's keeper is chosen. It has since been traced to [streams-160](bugs/streams-160.md), and mended.
- *P15 and P31 in seeds 710105 and 710106.* Each late canary was a real program, whose appends paused for the same 4 to 5 s. The record does not say whether it was in its `open`, which is promises-40, or in its `write`.
  Staged on 96b9bb4, a handler also waits behind a write to a log whose keeper is silent. The contract has such a call wait for the verdict, and Linux runs no handler during a write to a file either, so we do not list that as a bug.
  But a write that waits only for a settled view would be one. The judge excuses neither, and a canary's answer now says how long its `open` and its `write` took.
- *The slow logs* of seeds 720101 and 720102 had not hung. Each had 4,000 lines to write, and had printed within a second of being given up. Twenty lines took 0.4 s in their medians, against at most 0.24 s in three runs on 65b4eea.
  But `vp nodes` was slower too, at 0.23 and 0.28 s against 0.12 to 0.20 s. So we suspect the machine, and have not ruled out the fixes.
- *P11 in seed 720102.* A workstation's `vp jobs` began with the old ticket, took 5 s, and was told that the ticket was older than the secret. That was true, since the check had meanwhile taken the third step, 0.2 s after it replaced the ticket.
  We take it for a false alarm. The judge is unchanged.

## On the source of daf39bc

These were run by a fifth person who wrote none of the fixes, on four cores of a machine whose load average fell from 60 to 10. The check was not changed.
The first three are others' runs, aimed at the lost line of seed 720103, and are copied from their reports.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 720120 | 34e3487 | Machines, 6x3; only `cached_files` | 0 | 157 | No breach |
| 720155 | A working copy | The same | 0 | 113 | No breach |
| 720161 | 74fc8ee | The same, with four other clients | 0 | 110 | No breach |
| 740101 | daf39bc | Machines, 6x3, `--seconds 45 --workers 400` | 45 | 2,082 | Valid. **P113** (promises-12, in a new way), **P106** (promises-1), **P33** (promises-42), **P15 and P31** (see below) **broke** |
| 740102 | daf39bc | One machine, 18 nodes, `--seconds 45 --workers 400`. Six short runs of a case shared its cores | 41 | 1,355 | Valid. No breach |

Neither of the last two lost a line, and in neither did a log outlast the check's patience.

- *P113.* In `late_writes-7136` a program's own write succeeded after its `wait` had returned a reader that was lost with node 12. The case of [promises-12](bugs/promises-12.md) shows only a sibling's write.
  We staged the same answer with a reader that is lost as it moves, and that file now says how. The record does not show whether this reader was still moving.
- *P106.* `log-8504` had its log on node 6, which was switched off, and `vp run` gave the notice of promises-1: nobody can tell whether that node made the write.
- *P33.* A workstation named node 3 with a ticket whose fetch ended at 351.3 s. By its log, node 3 had been declared dead at 344.1 s, and joined again at 351.6 s. That is promises-42.
- *P15 and P31.* Five real canaries of one job answered a signal late. The three that the report prints had spent about 5 s in a `write`, and none in an `open`. The log's first line came from node 18, so that was very probably its keeper, and it was paused for 3.9 s.
  Its own canary went on at once after the pause, and the others a second later. So this is the wait for a silent keeper that [promises-40](bugs/promises-40.md) gives as a limit.
  [promises-155](bugs/promises-155.md) names it only for a first write, and its case shows only an `open`. The judge counts it as a breach, and is unchanged.

### Have appends become slower?

The log of 4,000 lines was run alone on the 6x3 rig, with no faults, on each build in turn (seeds 740111 to 740113). Its writer was a shell or a real program, first left where it was, and then both at once under constant moves.
All 24 jobs gave 0, with every line in order. The times are in seconds, and include 2 s of sleep.

| Writer | 65b4eea | daf39bc |
|---|---|---|
| A shell | 6.5, 6.3, 5.7 | 7.4, 5.7, 6.3 |
| A real program | 8.5, 6.9, 6.7 | 8.2, 6.8, 9.0 |
| A shell that is moved | 6.6, 6.0, 6.2 | 5.9, 5.9, 8.0 |
| A real program that is moved | 9.6, 7.9, 7.9 | 8.1, 7.5, 10.6 |

**The third time in each cell is void,** since the host began to take about a quarter of the machine's processor at about then. The first two add up to 58 s on 65b4eea and 56 s on daf39bc, so they show no slowdown.
The two logs that seed 720103 gave up had not hung either: they were writing 13 and 17 lines a second, and had printed within 2 s of the end.

**Under load it is not settled.** In the full runs on machines, these logs wrote 44 to 660 lines a second on 65b4eea (four runs), and 11 to 368 on later builds (four runs, with 40 to 128 in seed 740101). The faults and the machine's load differed from run to run.
We meant to compare the builds under all the clients with no faults, but only the first such run began. That was seed 740121 on 65b4eea (`--seconds 35 --workers 400 --plots clock_jumps`), and it is **void:**
it was starved from its start, never saw all nodes up, and was ended by hand after seven minutes, unjudged. The load average was 200, and in one sample its cores spent 72% of their time in the kernel and lost 22% to the host, which was slowing the whole machine.

## With the requests behind more known bugs

These were run by a sixth person who wrote none of the fixes, on four cores of a machine whose load average was 60 to 100. All had `--workers 400`. Seed 810101 is from before the additions below.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 810101 | 7e866212 | Machines, 6x3, `--seconds 45` | 52 | 2,179 | Nothing broke, but it is **void,** since `wall_clocks_play_no_part` saw nothing |
| 810110 | 7e866212 | Machines, 6x3; only the new clients | 21 | 170 | **P20** (files-110), **P41** (membership-3), **P106** (streams-73) **and P141** (programs-17) **broke.** Some of P20's breaches were the rig's: see below |
| 810102 | 7e866212 | Machines, 7x2, `--seconds 60` | 57 | 2,946 | **P9 and P39** (membership-18), **P18** (membership-7), **P20** (files-110), **P41** (membership-3), **P106** (promises-1, streams-73 and the lock below), **P133** (the counts below), **P13 and P18** (a slow log) **and P79** (a slow Ctrl-C) **broke.** It is **also void,** since `watchers_miss_no_death_unawares` saw nothing |
| 810111 | 7e866212 | Machines, 6x3; only the new clients | 32 | 404 | **P20** (files-110), **P41** (membership-3), **P106** (promises-1, streams-73, streams-110 and the lock), **P110** (streams-117), **P133** (the counts), **P136** (the timer below) **and P141** (programs-17) **broke** |
| 810103 | 7e866212 | One machine, 18 nodes, `--seconds 50` | 34 | 1,894 | It is valid. **P99 broke** (the attachment below) |
| 810112 | 7e866212 | Machines, 6x3; only `oddments`, under 8,598 moves | 0 | 132 | Nothing broke |
| 810104 | 366bef58 | Machines, 6x3, `--seconds 45` | 56 | 2,943 | **P15 and P31** (promises-155), **P18** (membership-7), **P33** (promises-42), **P106** (streams-110), **P116** (the notice below) **and P141** (programs-17) **broke.** P20 held, with the fix of files-110. It is **also void,** since `the_larger_side_lives` saw nothing |
| 810113 | 7e866212 | One machine, 18 nodes; only `takeover`, with stalls | 11 | 131 | **P99 broke** 19 times (the attachment) |
| 810105 | 9af0c30e | Machines, 7x2, `--seconds 60` | 56 | 2,801 | It is valid. **P18** (membership-7), **P106** (promises-1 three times, and the lock) **and P133** (the counts) **broke** |
| 810106 | 0f34d65c | One machine, 18 nodes, `--seconds 45` | 35 | 1,813 | It is valid. **P133** (the counts, once for a job that had ended 2 s before the coordinators died) **and P141** (programs-17) **broke** |

Breaches were matched to known bugs by their symptoms. Short runs of cases shared the cores of seeds 810103, 810104 and 810105. Seeds 810101 and 810102 had first been started without the Python client, and ended before they made a cluster.

**What was added.** Frames now append to one log in eight ways, with and without locks, and take numbers under three kinds of lock. Programs rewrite files and wait for timers as they are moved. A list has a real program sitting at its home,
an empty pipe has a busy writer, a robust mutex loses its owner, orphans are lost, short needs are counted, and a stranger abuses a node's socket.
Three new plots cut etcd and two coordinators from the larger side, keep a busy machine without TCP, and kill every coordinator at once while etcd stalls.
So **a full run on machines now breaks P18 for as long as membership-7 is open,** and mostly P41 for membership-3.
P16, P34, P61 and P142 have judges, each in part. P17, P144, P146 and P149 have none. `check --selftest` plants 132 errors for the 89 judges, and its new record is that of seed 810111.

**Three bugs were not on the list,** and each was then staged on 7e866212 with a control that passes.
- *The lock.* A frame that has been moved away from its log's node cannot take an open file's record lock once its own node has inherited the log. It gets `ENOLCK`.
- *The counts.* If all the coordinators die together, the needs that ran on the dead nodes leave a job's `done` and `failed` for good, with no notice. `docs/internals/progress.md` admitted that, and the known issues did not.
- *The attachment.* If `vp attach` is begun during a stall of every node, and a real program is moved as the stall ends, its first line after the stall can go to both clients.

**Not settled.**
- *The timer.* In `oddments-498` of seed 810111 a timerfd of 20 ms never expired, and its program had been moved at just that time. That is the symptom of [moves-51](bugs/moves-51.md), which nobody had seen with a real interrupt.
  It did not come again in seed 810112, nor in 2,570 moves of programs with 30 such timers each. So we do not know that a late interrupt was the cause.
- *The notice.* In `clash-9374` of seed 810104 two files clashed just after the lopsided cut began. The job's first process was then declared dead, and `vp run` gave 137 without naming the file. We suppose that the notice died with its nodes, as in [core-61](bugs/core-61.md). It was not staged.
- *The slow log* of seed 810102 had not hung. It was writing about 25 lines a second when it was given up.
- *The slow Ctrl-C* of that seed took 5.7 s with a grace of 2 s and no fault, where the judge allows 5 s. `vp nodes` took up to 2.2 s at that time, so we suspect a want of processors.

**Two mistakes of the check's were mended.** NFS learns a file's size anew when it grants a lock, and the rig's mount does not. So in seeds 810110 and 810102 logs lost lines although every writer used `flock`, which would not happen on NFS. The writers now ask for the size.
And a judge could not read a `vp kill` of the Python client's that named a job and gave 1, so seed 810102 was judged again from its record.

## After the fixes that followed 7e866212

These were run by a seventh person who wrote none of the fixes, on four cores of a machine whose load average was 15 to 70. The check was not changed, and all had `--workers 400`.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 820101 | 1f527dc7 | Machines, 7x2, `--seconds 60` | 59 | 3,169 | **P18** (membership-7), **P106** (promises-1, streams-73 and the lock below) **and P133** (room-408) **broke.** It is **also void,** since `watchers_miss_no_death_unawares` saw nothing |
| 820102 | 1f527dc7 | One machine, 18 nodes, `--seconds 45` | 36 | 2,028 | It is valid. **P91** (core-61) **and P99** (clients-268) **broke** |

Neither run lost confirmed data, apart from the counts of room-408. Breaches were matched to known bugs by their symptoms and their faults. Four short runs of a case shared the cores of seed 820102.
In seed 820101 the counts fell short after three crashes within 1.1 s, and the daemons' logs show that those three nodes were the coordinators.

**One bug was not on the list.** In `habits-1846` of seed 820101, two frames got `ENOLCK` for an open file's record lock on their log, and `vp run` said why: the node that had the log open was being drained.
A program must go to a file's home for such a lock, and a draining node takes no process. It was then staged with a sibling that keeps the drain waiting.
That case fails on 1f527dc7, twice in two tries, and also on 7e866212, so the fixes did not cause it. It passes without the drain.
It is listed as files-460.

### On the last source

These two ran at the same time on badb4e9f, the last commit that changes `src/`. Each had four cores, and the machine's load average rose to 120.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 820103 | badb4e9f | Machines, 6x3, `--seconds 45` | 67 | 3,988 | **P18** (membership-7), **P41** (membership-3), **P106** (promises-1), **P13 and P18** (the log below) **and P98** (the Ctrl-Z below) **broke.** It is **also void,** since `few_are_removed_for_their_data_path` and `jobs_end_through_a_stall` saw nothing. Fifteen of its faults were starvation |
| 820104 | badb4e9f | One machine, 18 nodes, `--seconds 45` | 37 | 2,071 | It is valid. **P133 broke** (room-408), in one job that ran as all the coordinators were killed |

Neither run lost confirmed data, apart from the counts of room-408. **Two breaches of seed 820103 are not settled,** and neither was staged.
- *The log.* `log-9265`, of 4,000 lines, had lost its first process and had not ended after 114 s. We suspect a slow log, as in seed 810102.
- *The Ctrl-Z.* In call 1315, `vp shell` gave no prompt after a Ctrl-Z. A real `sh` was still sleeping, while its child, which had not yet begun another program, was stopped.
  That looks like a stop between `vfork` and `exec`, which holds the parent on Linux too, but we have not shown it. It was staged later, and is [programs-580](bugs/programs-580.md).

## On ccae3505

These were run by an eighth person who wrote none of the fixes, on four cores of a machine whose load average was 80 to 120. All were on ccae3505.
The three full runs had `--workers 400`, and the first two are from before the additions below.

| Seed | Options | Faults | Jobs | Result |
|---|---|---|---|---|
| 910101 | Machines, 7x2, `--seconds 60` | 56 | 3,184 | **P18** (membership-7), **P33** (the ticket below), **P90** (the late word below), **P99** (the attachment below), **P106** (promises-1 and streams-73) **and P133** (room-408) **broke.** It is **also void,** since `watchers_miss_no_death_unawares` saw nothing |
| 910102 | One machine, 18 nodes, `--seconds 45` | 37 | 1,918 | It is valid. **P133 broke** (room-408) |
| 910103 | Machines, 6x3, `--seconds 45` | 68 | 3,447 | **P6** (room-203), **P18** (membership-7), **P41** (membership-3), **P106** (promises-1 four times, and streams-110) **and P133** (room-408, twice) **broke.** It is **also void,** since `watchers_miss_no_death_unawares` and `jobs_end_through_a_stall` saw nothing |
| 910110 | One machine, 4 nodes; only the new client and plot | 6 | 16 | P7 and P95 broke through a mistake in the new script, which named a grandchild as a child |
| 910111 | The same, with that mended | 6 | 14 | **P6 broke** (room-203) |
| 910112 | Machines, 7x2; only `relay`, `tally` and the new plot | 18 | 60 | **P6 broke** (room-203) |
| 910113, 910114 | Machines, 7x2; only `tally` and the new plot | 12 each | 16, 17 | Nothing broke. The plot did not yet reach its bug |
| 910115, 910116 | The same, with the plot as it is now | 12 each | 17, 15 | **P133 broke** ([room-566](bugs/room-566.md)), in 7 jobs of 27 |
| 910117, 910118 | The same, with the plot's drains left out | 9 each | 20, 21 | Nothing broke |

No run lost confirmed data, apart from the counts. Breaches were matched to known bugs by their symptoms and their faults. From seed 910111 on, the short runs shared their cores in pairs.

**What was added.** A client sends signals to a frame under `need --retry` by its PID and by its group, so **every run breaks P6 for as long as room-203 is open.** That has a judge of its own, and hides no other breach of P6.
A new plot drains the coordinators under jobs that count needs, and then kills their successors, so that they get their seats back. Up to seed 910114 it restarted each successor before it killed the next.
`check --selftest` plants 134 errors for the 90 judges, and its new record is that of seed 910111.

**Two breaches of seed 910101 were not on the list,** and each was then staged on ccae3505 with a control that passes.
- *The attachment.* `vp attach` was begun while etcd had no majority. Both clients were served until etcd was back, and 41 lines went to both, all from frames that were moved meanwhile. No node was stalled, so it is not clients-268.
- *The ticket.* A ticket was fetched while a node was down, and was then revoked. With `VP_NODE` naming that node, `vp` gave 75 and said that the node was not running, although it was up. That is what was left of promises-42.

**Not settled.** In call 4382 of seed 910101, `vp run` said what it was waiting for 2.2 s after a Ctrl-C, with no fault. A `vp nodes` took 1.6 s at that time, so we suspect a want of processors.

**After the first fixes.** Seed 910119 ran on 66d83877 (machines, 7x2, only `tally` and `relay`, under the new plot and the killing of all coordinators), with 20 faults and 46 jobs. One case shared its cores.
P6 held. **P133 broke** in three jobs, each of which lost its origin and all the coordinators before etcd could store its counts, which is what is left of room-408. No job's counts fell short for the new plot alone.

## On 731a9548

These were run by a ninth person who wrote none of the fixes, one at a time, on four cores of a machine whose load average rose to over 100. The check was not changed, and both had `--workers 400`.
A third run, on machines with seed 920103, was not begun for want of time. Commit 01c3a493 changed `src/` later, and these runs do not cover it.

| Seed | Options | Faults | Jobs | Result |
|---|---|---|---|---|
| 920101 | Machines, 7x2, `--seconds 60` | 77 | 3,567 | **P18** (membership-7), **P41** (membership-3), **P79** (the Ctrl-C below), **P106** (streams-110 twice, streams-73, promises-1 and the lock below) **and P141** (programs-17, twice) **broke.** It is **also void,** since `few_are_removed_for_their_data_path`, `watchers_miss_no_death_unawares` and `jobs_end_through_a_stall` saw nothing. Eight of its faults were starvation |
| 920102 | One machine, 18 nodes, `--seconds 45` | 46 | 2,418 | It is valid, and nothing broke |

Neither run lost confirmed data. P6 and P133 held in both, though each run killed all the coordinators at once. Breaches were matched to known bugs by their symptoms and their faults.
Seed 920101 was judged a second time, to print all of its breaches, on the cores of seed 920102 while that ran.

**Two breaches of seed 920101 match no known bug, and are not settled.**
- *The lock.* In `habits-2266` a program got `EIO` on a log that it appended to under `flock`. It had been moved away from its first node, and that node was killed just as it was due to take the lock again. `vp run` said that a lock or bytes were lost, and gave 1.
  If it held the lock then, P107 asks for just that, and the judge of P106 is too strict. The record does not say whether it did.
  Three variants were staged once each on 731a9548. A program that held the lock got the same error and notice, while one that was idle, and one that was waiting for the lock, went on unharmed.
- *The Ctrl-C.* `stubborn-8545` ended 5.1 s after a Ctrl-C, with a grace of 2 s and no fault, where the judge allows 5 s. A `vp ps` took 2.7 s at that time, so we suspect a want of processors, as in seed 810102.
  The machines' wall clocks were also made to jump 2.8 s after the Ctrl-C, when the grace should already have ended. It was not staged.

One more run, of seed 920104 on one machine, was begun on 01c3a493, by an author of the fixes. It is **void:** we ended it after 330 s, before it had given a verdict, so as to free the machine.

## With one view of files

These were run by someone who wrote none of the product's changes, on four cores of a busy machine. Breaches were matched to causes by their symptoms, unless a case is named.

**What changed in the check.**
- The list has 183 promises. 30 of the 34 new ones have no judge, and 11 of those are not built yet.
- The mounts now have NFS's default caching, and locks at the server.
- `handovers` looks for stale names after a fork, wait, pipe, signal or move (P150). `chains` has subshells that only wait for needs (P163, P164).
- In `endless_failures`, four nodes fall silent in turn. A frame, a listing and a Ctrl-C may each take 21 s, which is five verdicts (P160).
- The judges of `/tmp` (P114 to P117) no longer accept a failure that is named, and P121 no longer accepts "connection refused".
- After seed 1010103, three judges were **loosened** to [the stated limits](retired/stated-limits.md), which are no fixes. P41 now asks that the side with the majorities survives a partition, and not the larger one.
  P106 excuses a job that failed aloud for an append in doubt, or after several nodes failed at once. P110 excuses a pipe on whose lost node programs kept starting. Each excuse is counted and printed.

**Trials of the new judges,** narrowed to their own clients, on an unfinished build that had epochs but not one `/tmp`:

| Seed | Result |
|---|---|
| 1010001 | P116, P117 and P163 broke, as they should on that build. P77 broke too, partly since the check had not declared its mounts |
| 1010002 | P163 broke, as it should |
| 1010003 | Nothing broke, though a frame waited 26 s. The limit was then 30 s, and is now the contract's five verdicts |

**Runs.** All had `--workers 400`, if they had the large shot.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1010101 | d03b73f8 | | | | **Void:** a copy of the check lacked the Python client, and started nothing |
| 1010101 | d03b73f8 | Machines, 10x1, `--seconds 45`, without `clash`, `bulky` and `chains` | 71 | 2,773 | **P18, P59, P77, P85, P86 and P96 broke for a new bug:** on a farm, a real program lost its ignored signals. 974e0e61 mended it, with the case `ignored-signals-stay-ignored-on-a-farm`. **P160** broke for a listing. So did **P41** (membership-3), **P106** (promises-1 twice, streams-110 three times) and **P110** (streams-117). P150 had a false alarm: a drain refused a move, and the job did not say so. It now does |
| 1010102 | One `/tmp` (bf6b4176), as built before it was joined with 974e0e61 | Machines, 10x1, only the clients of `/tmp`, `handovers`, `chains` and `ties`, under `endless_failures` | 16 | 42 | **P160** broke for a listing. This record is the selftest's `sample-of-views` |
| 1010103 | The same | Machines, 7x2, `--seconds 45` | 77 | 3,360 | **P18, P59, P77, P85 and P96** broke for the ignored signals, whose case fails on that build. **P160** broke for a listing. So did **P15 and P31** (perhaps promises-155), **P41** (membership-3) and **P106** (promises-1). One fault was starvation |
| 1010104 | 5c2963b4 | Machines, 10x1, `--seconds 40`, beside a guest on the same cores | 86 | 3,437 | **P160** broke for a listing. So did **P15 and P31** (perhaps promises-155), **P141** (programs-17), and **P13, P18, P113 and P133** (below). It is **also void,** since `the_side_with_the_majorities_lives` saw nothing. Five faults were starvation |
| 1010105 | 80d344cc | Machines, 7x2, `--seconds 40` | 77 | 3,474 | **P160** broke for a listing, and **P18** for one beside a machine without TCP (membership-7, now a stated limit). Nothing else broke |
| 1010105 | 80d344cc | One machine, 14 nodes, `--seconds 40` | 65 | 2,253 | **P160** broke for a listing, and **P141** (programs-17). The two runs together are valid |

**Not settled.**
- *The listing.* Under `endless_failures`, a `vp ps` of the whole farm had not returned after 21 s, in each of the six runs. The frame and the Ctrl-C were served each time.
  The silent nodes were trackers of some listed processes, so the contract's bound may not apply. About ten stagings with moving shells and short jobs did not repeat it: their listings took 4 to 10 s.
  Only `check --rig machines --shape 10x1 --plots endless_failures` shows it, so it is not in `open.txt`.
- *The log* (`log-1531` of seed 1010104, P13 and P18) was slow and not stuck. It had written 3,800 of its 4,000 lines when the check gave up.
- *The pipe* (`late_writes-12712`, P113). During a drain, a write succeeded after `wait` had returned the last reader. It may be the limit that streams.md states.
- *The counts* (`tally-11679`, P133). A job on the losing side of a partition was recorded with 7 and 5 needs, where its script had seen 13 and 11.

No run lost confirmed data, or showed a stale name. Commits after 80d344cc changed `src/`, and these runs do not cover them.

## Before lasting work

These were run by someone who wrote none of the product's changes, on three or four cores of a machine whose load average was 40 to 130. All full runs had `--workers 400`. Builds after 5541b557 were at `-O1`.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1110101 | 5541b557 | Machines, 6x3, `--seconds 40` | 96 | 4,192 | **P160** broke for a listing. So did **P113** (the pipe), **P106** (the reader), **P13, P18 and P82** (the Ctrl-Z), and **P18** (membership-7). It is **also void:** starvation excused 27% of it, since other tests shared its cores, and three judges saw nothing |
| 1110101 | 5541b557 | One machine, 18 nodes, `--seconds 40` | 55 | 2,353 | **P160** broke for a listing, and **P18** (the substitution) |
| 1110102 | 5541b557 | One machine, 6 nodes, only `late_writes`, under `volley` and `drains` | 42 | 122 | Nothing broke |
| 1110103 | 85d41cd0 | Machines, 7x2, `--seconds 40` | 74 | 3,605 | **P160** broke for a listing, **P113** (the pipe), and **P18** (membership-7) |
| 1110104 | 0060ff67 | Machines, 10x1, `--seconds 60` | 78 | 3,066 | **P160** broke for a listing, **P113** (the pipe), and **P106** twice (the reader) |

**Real faults.**
- *The listing* was mended by [the census](settling.md#the-census).
- *The pipe* needs no failure. A reader is moved off a node with a slow link while its child stays there. It was staged as `write-after-wait-finds-a-reader-gone-that-had-just-left-a-slow-node`, which fails at 2262ee74 too.
- *The counts* of seed 1010104 were staged by cutting a script's machine off together with the matcher's: [room-408](bugs/room-408.md). `vp jobs` now says that they are not exact.

**Where the check asks more than the contract.**
- *The reader.* Several nodes failed at once, so the contract lets a file fail aloud. A reader was killed for lost input, or a call gave `EIO`. The judge excuses that only if the job's status is not 0 and it says "lost", and was not changed.
- *The Ctrl-Z.* All had stopped. A group's leader then died with its node, so two orphans were hung up and continued, as POSIX asks, and waited to print to the stopped client. The judge was not changed.
- *The substitution.* A `$(...)` lost its writer's node, and its reader was killed aloud, which is the stated limit streams-117. The judge allowed that only to scripts with `|`. It is **loosened** to `handovers`.

## With lasting work

**What changed in the check.**
- `resumed` runs a shot with `-i` and `-o` on the cached mount, spoils three frames and resumes it (P174, P179). `tries` has needs that fail, overrun and are evicted (P175, P176), and `sick` a machine that fails every frame (P180).
- The plot `deadline` empties the node of a frame that cannot move, and restarts it with an empty disk (P177). Other jobs' processes may meanwhile end by SIGTERM or SIGKILL. The plot `transient` submits shots through such a node, and crashes it (P178).
- **Loosened,** to what is now promised: P133 excuses wrong counts beside a failure if `exact` is false, and P141 a mutex that stays locked after its owner's node has died. Each excuse is counted. Folders of receipts may outlast their jobs (P119).

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1110105 | 6b6c8f10 | Machines, 7x2, `--seconds 50`, with only `resumed` of the new clients | 66 | 3,059 | P160 held. **P15 and P31** (promises-155), **P18** (membership-7) and **P106** (the reader) broke. So did **P13 and P18** for a log that was slow and not stuck, with 460 lines of 500, and **P119** for the folders of receipts |
| 1110106 | b795585f | Machines, 7x1, only the new clients and `chains` | 16 | 66 | P176 had a false alarm: the check's own mover had put `need` itself on a node that died |
| 1110107 | b795585f | The same | 23 | 63 | **P178** broke: a coordinator that was restarted as transient kept its seat for about 2 s. The plot now waits up to 12 s for that. This record is the selftest's `sample-of-lasting-work` |
| 1110108 | b795585f | Machines, 7x2, `--seconds 40` | 76 | 3,249 | It is valid. **P15 and P31** (promises-155) and **P18** (membership-7) broke. Both are now stated limits, whose judges were not loosened |
| 1110109 | fb21df72 | Machines, 10x1, `--seconds 40` | 68 | 2,997 | It is valid, and nothing broke |
| 1110109 | d4ae3310 | One machine, 14 nodes, `--seconds 50` | 61 | 2,671 | It is valid, and nothing broke |
| 1110110 | 23859e1d | One machine, 14 nodes, `--seconds 40` | 52 | 2,384 | It is valid, and nothing broke |
| 1110110 | 23859e1d | Machines, 7x2, `--seconds 40`, under a load average of 180 | 74 | 4,545 | **P13 and P18** broke for a slow log, with 3,740 lines of 4,000, and for the torrent below. So did **P18** (membership-7). P67 had a false alarm: the plot `transient` called its node crashed while that was up, and no longer does. It is **also void,** since `jobs_end_through_a_stall` saw nothing |
| 1110111 | a9b43ca3 | Machines, 10x1, `--seconds 40`, under a load average of 180 | 73 | 3,717 | **P113, P11, P47 and P177 broke,** once each (below). It is **also void,** since `the_side_with_the_majorities_lives` saw nothing |

**Not settled** then. The first two have since been mended: [promises-12](bugs/promises-12.md) and [clients-884](bugs/clients-884.md).
- *P113* (`late_writes-4584`). A write succeeded after `wait` had given 0 for the last reader, beside a node that was paused for 4 s. That is **after** the fixes for [promises-12](bugs/promises-12.md), so one of its kind is left.
- *P11* (call 23). A workstation's `vp events` gave 1 in the last step of a change of the secret, and said that its ticket was too old. A new one had been in its file for 4 s.
- *P47* (`canaries-33`) and *P177* (call 14326) were late. A killed daemon's programs were reported after 3.0 s, and `vp drain --deadline 3` returned after 5.4 s. We suspect a want of processors.
- `torrent-13095` of seed 1110110 had not ended 32 s after the machine of its `cat` got its TCP back. The run's other torrents took 11 to 45 s, so it may only have been slow. It prints no progress.

## With steering

**What changed in the check.**
- `wrangled` pauses, limits and requeues a job whose frames take devices. `outranked` has a rush job park lower frames, and `accountant` changes a weight (P171, P176, P181 to P183).
  Their frames mark each step in one file, so what ran together needs no clock. The selftest plants 13 errors for the nine new judges.
- An attempt may be missing from the history if a node failed and `vp frames` says so. That is counted as an excuse.
- **Loosened:** the folder `history` may stay in `scratch`, and each node may keep one idle spawner. The second came after the last run below.
- Nothing judges shares by weight, `vp usage`, `vp limit --memory`, `VP_RESUME`, `--on memory`, `reconnects` or P173.

Builds were at -O1, and the load average was 30 to 145. Full runs had `--workers 400`.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1210101 | About 60854bda | Machines, 7x1, only the new clients | 38 | 31 | P119 had a false alarm, for `history`. Eight frames were parked and went on. This record is the selftest's `sample-of-steering` |
| 1210102 | 60854bda | Machines, 7x2, `--seconds 40` | 75 | 3,735 | **P18** (membership-7) and **P177** (the deadline) broke |
| 1210102 | 60854bda | One machine, 14 nodes, `--seconds 40` | 55 | 2,863 | Nothing broke. The two runs together are valid |
| 1210103 | 814ce3a6 | Machines, 10x1, `--seconds 40`, on four cores that a guest and other tests shared | 70 | 4,998 | **P13, P18, P52, P90, P106 and P177 broke** (below). It is **also void,** since `the_side_with_the_majorities_lives` saw nothing |
| 1210104 | 814ce3a6 | One machine, 14 nodes, `--seconds 45` | 57 | 2,309 | It is valid, and nothing broke |

P181 to P183 held in all five, and none lost confirmed data. The breaches were read from the records, and not staged.
- *The deadline* (P177) is **a real fault, and not settled.** `vp drain --deadline 3` returned after 5.6 s, and in seed 1210103 after 22.6 s (call 18776), with no other fault. Its node had no process after about 3.5 s. Streams and clients are handed over only then.
- *Four steered jobs* (P13, P18) had not ended in time. Their priority was below 0, while the farm's 20 cores were nearly always held and dozens of needs waited. We take that for a fault of the new client, which is unchanged.
  `vp jobs` blamed their limit for the wait, although they held no core.
- *Three logs* (P13, P18) had 2,400 to 3,911 lines when the check gave up. Earlier runs found such logs slow and not stuck.
- *The reader* (P106) was killed aloud after several nodes had failed together, as in earlier runs.
- P52 broke for the ten idle spawners. P90 broke for a Ctrl-C that was explained after 2.1 s, while every node was stalled.

## With every promise of lasting work judged

These were run by someone who wrote none of the product's changes, on four cores of a machine whose load average reached 500. Builds were at -O1, and full runs had `--workers 400 --seconds 40`.

**How the breaches of seed 1210103 were settled.**

| Breach | Verdict | What was done |
|---|---|---|
| P90, the Ctrl-C | **Real.** With every node stalled, ten clients explained a Ctrl-C after up to 2.7 s | Staged as `ctrl-c-is-explained-at-once-while-no-node-answers` |
| `vp jobs` blamed a limit | **Real** | Staged as `job-that-waits-for-a-full-farm-does-not-blame-its-limit` |
| P13 and P18, four steered jobs | The check was wrong. Both nodes with a GPU were full in most listings of their last 25 s, and all other work was higher | The job still gets a priority below 0. If it has not ended 5 s after its requeue it is raised to 1, and must then end in the same time as before |
| P13 and P18, three logs | **Slow, and not stuck.** Each had written 20 lines in its last 2 s, at about 25 ms an append | The judge is unchanged. One that let a job go on while it made a step every 5 s was refused by its reader, since it only extended a limit that had failed |
| P106, the reader | The check was wrong. Four failures overlapped, the reader was killed for lost input, and `vp run` said so. The script passed over that, and so gave 0 | That now counts as loud. In return the overlap must come before the loss, and the loss of one machine with several nodes is no longer an overlap |
| P52, idle spawners | As designed: [a spawner keeps a table](bugs/files-700.md) | The allowance of one a node is now counted for each machine |
| The void | Starvation struck the one episode that a judge needs | A rare plot that starvation strikes is played once more |

The listing beside a machine without TCP ([membership-7](bugs/membership-7.md)) broke P18 in most earlier runs with two nodes a machine. The contract forbids both removing those nodes and leaving them out of a list.
So it is now excused, and counted, if the listing gave 75 and `vp ps --partial` named only nodes of that machine. That is a stated limit, and no fix.

**New judges.** The selftest plants 20 errors for them.

| Promise | Client or plot | What it does |
|---|---|---|
| P173 | `stayers` | A helper stays until another need has had its whole node. A rival for its count, and a retry, must not overlap it |
| P174, P184 | `whims` | A job is resumed with another argument, variable and directory, and after an attempt that gave 0 at a signal |
| P175 | `growth` | `--on memory` must double the memory, on another machine |
| P176 | `outranked`, `deadline` | Evicted frames with no retry keep their places. A frame with no retry gives 143 at a deadline |
| P177 | `licences` | Two frames hold connections to a mock, and their machines are drained as another node crashes. Only the listed one may be cut |
| P178, P179 | `transient`, `resumed` | No frame waits on a transient node. A frame whose own machine was not struck must finish |
| P181, P182 | `weighed` | Accounts of weights 3 and 1 compete for a count. `vp usage` must be the sum of `vp frames`, also after everything is restarted |
| P185 | `stopped_script` | A stopped `--retry` job loses its node |
| P186 | `checkpoints` | `VP_RESUME`, with scenes that are saved again on a cached mount |

Nothing judges `vp limit --memory`, a need whose streams keep it from being evicted, or one that goes back to the queue because it cannot start.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1310101 | 5b4ec642 | Machines, 7x1, only the new clients | 10 | 86 | Nothing broke. This record is the selftest's `sample-of-attempts`, with the lines of "captured" edited since to what a need that is never skipped prints |
| 1310102 | 5b4ec642 | Machines, 7x2 | 76 | 6,159 | It is valid. **P177** broke twice: a deadline of 3 s took 5.9 s. **P13 and P18** broke for a `sums` job that had made a step 0.5 s before the check gave up. Four slow logs would have broken them too, but this run had the rule that was refused. One took 289 s |
| 1310102 | 5b4ec642 | One machine, 14 nodes | 53 | 2,884 | It is valid. P179 had a false alarm: its new judge goes by host names, and now looks only at separate machines |
| 1310103 | acad8eb9 | Machines, 7x1, only `readers` and `lists`, under `lone_home` | 14 | 183 | Nothing broke, and nothing was excused: with one failure at a time, 106 files lasted |
| 1310104 | acad8eb9 | Machines, 7x1, only the clients of lasting work and steering, for 240 s | 97 | 355 | **P179** broke for one job (the output, below) |
| 1310105 | 2c2ee7e7 | Machines, 10x1, every client, under four plots for 110 s | 26 | 1,242 | Nothing broke |
| 1310106 | 4871f0db | Machines, 7x2, on cores that `make test` shared | 124 | 7,553 | It is valid, though starvation excused 22% of it. **P13, P18, P106 and P182 broke** (below). P90, P177 and every new judge held |
| 1310106 | 4871f0db | One machine, 14 nodes | 53 | 3,507 | It is valid, and nothing broke |

- *The output.* A script's node and the node that had opened its job's output failed 0.6 s apart. All six frames, on healthy machines, then failed at their next line, and the next attempt rendered them again. The job's record said that output was lost.
  Staged, either failure alone harms no frame, and both together do. That is the stated limit of one failure at a time, so the new judge now excuses and counts it. It does cost a shot all its running frames.

**The breaches of seed 1310106** were read from the record. None was staged, and no judge was changed for them. None lost confirmed data.
- *Five late jobs* (P13, P18). Three `log` jobs and a `habits` job had each written within 3 s of the check's giving up, and one of them ended just then.
  In `sums-23660`, orphans of a lost bash were still in a `while read` loop after 62 s. That loop prints no progress, and has taken as long before. Each byte [cost a round trip](small-reads.md).
- *The reader* (P106, `readers-11628`). A partition took ten nodes of fourteen, and `vp run` said that a reader was killed for lost input. That is the stated limit. The judge wants a report from the reader's parent, which was lost too.
- *Two successes* (P182, `steered-11728`). A frame finished just as that partition cut its node off. The history has it as `done` and `exact`, but its `need` was told of a node failure, and ran it again.
  So `vp frames` lists two successful attempts of one frame. Both did run to their end.

## For version 0.3.0

These were run by someone who wrote none of the product's changes. Every run had `--workers 400 --seconds 40`. The first two seeds had four cores, which the check's 79 clients kept full.
The last seed's two runs shared sixteen cores with each other and with `make test`. Nothing starved there, and no job was late.

| Seed | Build | Rig | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1410101 | f07d405f | Machines, 10x1 | 91 | 6,249 | **P2, P10, P13, P18, P77, P86, P113, P176 and P177 broke.** It is **also void:** no lopsided cut was judged |
| 1410101 | f07d405f | One machine, 10 nodes | 51 | 3,100 | It is valid. **P99** broke |
| 1410102 | About 1b7ce40c, at -O1 | Machines, 7x2, partly beside other trials | 132 | 8,273 | A judge crashed. Judged again, **P13, P15, P18, P31, P63, P84, P90, P113 and P182 broke.** It is **also void:** two judges saw nothing |
| 1410103 | b3a40e31 | Machines, 6x3 | 80 | 3,947 | It is valid. **P182** broke for two jobs |
| 1410103 | b3a40e31 | One machine, 18 nodes | 57 | 3,062 | It is valid. **P133** broke for three jobs |

None lost confirmed data.

| Breach | Cause | What was done |
|---|---|---|
| P10 | A retry's notice named the parent's healthy node, if the attempt was lost just after its move | Staged and mended |
| P2, P77, P86 | A node's machine aborted a connection while the client's link was down, and the job was hung up | Staged and mended |
| P99 | `vp attach` repeated a line if the old client's node was suspect | Staged and mended |
| P113, in both seeds | A write succeeded after `wait` had returned the pipe's last reader | Mended after both runs |
| P176 | A frame that had never run took a parked frame's licence | Mended |
| P177 | A drain with a deadline of 3 s took 6.7 s, waiting for its clients to reach other nodes | **Not mended** |
| P13, P18 | Twelve jobs were late: nine logs, two readers and a torrent. A line cost 6 to 8 crossings, and each took 10 to 40 ms on full cores | Few nodes on a machine no longer run under `SCHED_BATCH`. Four of the logs came after that, so **on four cores it is not mended** |
| P15, P31, P84, P90 | Signals took up to 3.8 s, a hang-up 7.3 s, and the explanation of a Ctrl-C 2.6 s. We take that for want of processors, and have not shown it | Nothing |
| P182 | One job's frames summed to 13.75 s just after its end, and `vp usage` later gave 14.08 s. Counts and statuses agreed. In seed 1410103 two more had 13.20 s against 14.68, and 19.22 s against 20.90 | **Not explained** |
| P133, two jobs | Their counts were right at their ends, and had grown by one or two a minute later, after nodes had failed. They were still marked `exact`. We suspect [the correction of a dead node's counts](bugs/room-72.md) | **Not mended in that build** |
| P133, one job | All coordinators and two other nodes were killed while etcd stalled. The job ended with 14 needs counted of 24, marked `exact` | **Not mended in that build** |

**What changed in the check.** Somebody else read each change, and no limit or workload was changed.
- P106's judge wanted a killed reader's parent to report it. If overlapping failures took the parent too, `vp run`'s word now counts. Two plants hold the other side. That settles seed 1310106.
- The check often starves as a lopsided cut heals. Such a cut is now judged up to that moment, where it used to be thrown away.
- Fifteen `vp jobs` of 4 MB broke P18 and P63, while they were blocked on full pipes to the check. Listings now get larger pipes.
- P186's judge crashed on the empty scene that an attempt leaves if it is killed while saving.

## With declared folders, the fence and shots

The machines now declare their three mounts, and one of those is reached across the switch, so every daemon runs under its gate. Seven promises, P187 to P193, got clients and judges from somebody who wrote none of the product's changes.
Every run had four cores of a machine whose load was 30 to 240.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1510101 | 6b8ac883 | Machines, 6x1, only `losses`, `pictures` and `progress` | 7 | 20 | Nothing broke. The output of `pictures` tied it to one machine, and was moved |
| 1510102 | 6b8ac883 | The same | 4 | 13 | Nothing broke. It is the selftest's `sample-of-losses` |
| 1510103 | 6b8ac883 | Machines, 7x2, every client, 2,000 workers | 96 | 9,076 | **Void.** The check itself starved for 41% of the time, though no daemon did, and so played most plots again. It was stopped after 30 minutes. **P13, P18, P77, P79, P99, P100 and P188 broke** (below) |
| 1510104 | The branch that added `--hold` | Machines, 6x1, only `each_shot` and `pictures` | 21 | 60 | Nothing broke. That build had no `--after` |
| 1510105 | a1e83447 | Machines, 6x2, only the four new clients | 26 | 54 | Nothing broke. It is the selftest's `sample-of-shots` |

The breaches of seed 1510103 were read from the record. None lost confirmed data, and P187 and P189 held in 183 and 754 looks.
- *Sixteen late jobs* (P13, P18), nine of them logs. Fourteen had printed within 4 s of the check's giving up. Listings show that a fifteenth was still starting commands. The last, a `torrent`, prints only at its end, so it may have hung.
- *Two shots* (P77) gave their script's status, and said that output was lost, since the starved check had not read it by the end of the grace. One Ctrl-C took 5 s with a grace of 2 (P79).
- *The pictures* (P99, P100, P188) were the new job's mistake. One node of a machine was paused, and its discard failed the opens of two frames on that machine's other node. They said so and failed, and the script's bare `wait` gave 0. It now retries them, and heeds their statuses.
- P20, P59, P89, P126, P148, P176 and P182 were also printed, for jobs that the stop cut short and for want of the marks that a run records at its end.

**The whole check wants more than four busy cores.** Its own threads are what starves.

`ten-thousand-pictures-are-whole-after-fifty-cuts` was also run on a1e83447, for the first time with a declared folder. It passed, in 593 s on four cores.

## With kept frames and a farm that changes

P194 to P196 got clients, plots and judges from somebody who wrote none of the product's changes. These runs had four cores, and were sized so that nothing starved.

| Seed | Build | Options | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1610101 | 4fbc183f | Machines, 7x1, 2,000 workers, twelve plots, and 20 clients, with those that broke in seed 1510103 | 32 | 312 | Valid. **P13, P18, P77 and P79 held.** **P15 and P31** (promises-155) and **P177** broke: a deadline of 3 s took 5.2 s |
| 1610102 | 4fbc183f | Only `kept_shot` | 61 | 11 | Nothing broke, but no fault met a running frame. Hence the plot `kept_frames` |
| 1610103 | 4fbc183f | The same, with that plot | 8 | 7 | Nothing broke. Frames went on, and two began afresh. It is the selftest's `sample-of-kept-frames` |
| 1610104 | About fbc77851 | `tagger` and six other clients, with `forgotten` and three other plots | 13 | 120 | Nothing broke |
| 1610105 | About fbc77851 | Machines, 6x1, only `tagger` and `forgotten` | | | Nothing broke. It is the selftest's `sample-of-fleet` |
| 1610106 | 2652d32e | Machines, 7x1, six plots, and 20 clients, mostly of pipes and files | 29 | 262 | Nothing broke |
| 1610107 | About 76a2b23f | Machines, 7x1, seven plots, and 22 clients, mostly of signals and shots | 20 | 411 | Nothing broke |
| 1610108 | 9d8c9d8a | Machines, 7x1, 2,000 workers, twelve plots, and 22 clients | 43 | 393 | Valid. P13, P18, P77 and P79 held. **P72** broke once, aloud: a job gave 1 after its first node had died with all coordinators (core-61) |

So we take the late jobs and the lost output of seed 1510103 for its starvation.

## For version 0.4.0

These were run by someone who wrote none of the product's changes. All full runs had 2,000 workers, every client, every rare plot and `--seconds 40`.

**What the check gained.** The list has P199 to P221, and P197 to P204 have judges, for which the selftest plants 12 errors. P205 to P221 have none.
- The client `studio` puts everything in one shot, on the mount that caches and is fenced. An artist's `need --each` has kept frames, frames that a rush job parks, and one that gives 0 with no picture and is held.
  A second user's job follows it by `--after`. Scenes are saved during and after the render, a picture is spoilt, and both jobs are resumed, by their users or an operator.
- Its renderer first writes a draft that is its run's own, so a late write shows. Every picture is compared with the same renderer's outside the farm: at the first end, after the resumes, and when every machine is back.
- In the plot `rented`, such a shot waits for an expected tag. A machine joins by `node = "auto"` and is cut off with half a picture, a second takes over, its owner drains it, and both leave on SIGTERM.

**The final runs** went side by side on 24 cores, for the first two minutes on 26, while other work kept to the rest. Each seed's two rigs shared six to nine cores, but for one local rig that had all 24. Separate machines took 12 minutes, and one machine 7.
**Nothing starved, and all three seeds are valid.** The first three rigs had the build from just before [the last fix](bugs/chance-8802.md). Another seed, 1710202, and one local rig were stopped after two minutes, unjudged, so that the last three could have that fix.

| Seed | Build | Rig | Faults | Jobs | Result |
|---|---|---|---|---|---|
| 1710201 | All but the last fix | Machines, 7x2 | 84 | 5,010 | **P13, P18, P52, P63, P66 and P178 broke** |
| 1710201 | The same | One machine, 10 nodes | 61 | 3,346 | **P99 broke.** One judge saw nothing here, but did on the other rig |
| 1710203 | The same | Machines, 10x1 | 90 | 4,541 | **P106 and P113 broke** |
| 1710203 | Final | One machine, 10 nodes | 57 | 3,295 | Nothing broke |
| 1710204 | Final | Machines, 10x1 | 87 | 4,700 | **P13, P18, P52, P66 and P113 broke** |
| 1710204 | Final | One machine, 10 nodes | 57 | 3,183 | Nothing broke |

None lost confirmed data. All 3,027 comparisons of a picture with its clean render were equal, and P187 to P204 held wherever they were exercised.
**The breaches were read from the records,** and no judge was changed for them. The leftover process was mended after these runs, and the rest are among [the known issues](../README.md#known-issues).

| Breach | What the record shows | Verdict |
|---|---|---|
| P113, twice in 2,017 on those two rigs | A `vsh` reader ran `migrate` to a node that was paused or had no TCP. It went on to read and gave 0, and its parent's next write succeeded (`late_writes-13903`, `late_writes-1978`) | **Real:** another form of [promises-12](bugs/promises-12.md). We first suspected the copy at the move's destination, but could not stage that. [streams-8900](bugs/streams-8900.md) was staged, and fits both |
| P52 and P66, in two runs | One `vpd-spawner` too many was left, and outlived `vp cluster down` | **Real.** In just those two runs, the plot `kept_frames` had stopped a daemon by SIGTERM, which we now take for chance. The same leftover was later staged and mended: [promises-5301](bugs/promises-5301.md) |
| P106, once | A file's home was paused for 7 s, 0.4 s after a real program had been started there with the file open for reading. Its reader was killed for lost input, and `vp run` said so (`lists-4419`) | **Real:** one failure must not cost a file. [streams-8901](bugs/streams-8901.md) was staged, and fits it |
| P99, once | `vp attach` began while one node was paused for 1.7 s and two were being drained. One line went to both clients (`tickers-1680`) | **By all signs the paused node was the old client's,** though the record does not name that. The old client printed nothing from 2 ms before the pause until 6 ms after it, and then that line, which the new one had had for 0.2 s. Nobody can tell what a silent client has printed, so its lines may be repeated. One try at staging it repeated none |
| P178, once | A need of a job that was 0.2 s old was listed as `queued` on a transient node, and was lost with that node just afterwards (`sick-17283`) | Not settled. We take it for one that had been granted room there and had just arrived |
| P13, P18 and P63 | Four jobs and one `vp migrate -` had not ended after 25 s of calm. Each job had printed in its last 8 s. The check's mover had a backlog for their few processes, and moved each about once a second | **Slow, and not stuck.** A real program that is moved without pause makes little progress |

**Earlier runs,** on four cores.

| Seed | Options | Faults | Jobs | Result |
|---|---|---|---|---|
| 1710101 | Machines, 6x1, only `studio` and `rented` | 4 | 6 | Another user's `vp requeue` of a queued frame gave 0, and did nothing. The check took that for a breach of P56, and now tries a held frame, which is refused |
| 1710102 | The same | 4 | 6 | Nothing broke. It is the selftest's `sample-of-studio` |
| 1710103 | Machines, 10x1, full | 90 | 4,950 | Valid. **P177 and P106 broke** (below) |
| 1710104 | Machines, 7x1, mostly `habits`, with `lone_home` and `kept_frames` | 7 | 170 | Nothing broke |
| 1710105 | Machines, 6x3, full | 110 | 6,479 | **Void.** The check starved 11 times, played plots again, and was stopped after 19 minutes (below) |
| 1710106 | Machines, 6x1, canaries, tags and needs | 10 | 26 | Nothing broke |

- *P177.* A deadline of 3 s took 28 s. The node had been the first coordinator for a moment, 50 s before, and was still going through the scratch folders of dead nodes' jobs, at 8 ms each on an idle farm. That was staged and mended, and P177 held in all six final rigs.
- *P106.* After four nodes had been killed at once, a record lock on a moved program's log gave `ENOLCK`, and `vp run` said why. The contract lets that fail aloud. The judge wants the word "lost", and was not changed.
- *Seed 1710105* had five late jobs, a deadline of 3 s that took 5.3 s, and a newcomer who waited for five frames where four are allowed. Two of those jobs were being moved without pause, and the others were not traced. What it printed for P20, P89, P126, P176 and P182 came of its being stopped.

**Three rules were loosened** after that seed, and somebody else read the change. Each had forbidden a documented result.
- P7 and P95. A shell took 4 s to execute its real reaper, and collected children that died meanwhile, as bash would. That is excused and counted only if a node had failed, and the child was last heard before the program's first line. It was so 8 times in the final runs.
- P96 and P18. A need that a deadline ends has status 143 and the reason `evicted`.
- P195. A node that takes no work meets no need, whatever its tags.

**A wrangler's day** was also scripted, and run twice, with Blender on six machines and caching mounts: chunks, `--after`, holding, requeueing, skipping, redoing, an operator's limit, stop and kill, and a rush job, through a cut, a lost script, a deadline and a power cut.
`vp status` agreed with the pictures at each of six looks, and those equalled a clean render's. `vp web` and the add-on were not tried. Once, a frame that a drain had moved took 26 s to finish where 2 were due, and three more tries did not repeat that.
