# A reading of the checks that were changed after 65b4eea7

Somebody who changed none of them read each change, and asked whether the check is as strict as it was. No limit that a promise states was lengthened, no seed was dropped, and no failed attempt is now tried again.
One older gap was closed, in `sim/trial/trial.cc`. What is looser is named as that below.

## Cases

| File | Finding |
|---|---|
| `build-survives-a-drain`, `far-file-that-is-open-both-ways-gets-every-write`, `program-that-makes-many-deep-files-is-not-killed`, `program-that-makes-many-small-databases-succeeds` | **Longer limits,** three or four times, on the whole of their work. The work and the judgement are the same, and no promise sets that time. They no longer notice a slowdown of that size |
| `frames-after-many-removed-files-kill-no-node`, `many-bound-sockets-hold-up-no-other-job` | **Longer limits** on set-up alone. The bystander's limits stand, and the first one's bystander is judged for the whole set-up too |
| `lib/case.sh` | `in_job` takes a limit. The default stands |
| `lib/machines.sh`, and the four cases that had copies of `machines` | **The faults come later.** Each copy did what the library does. No fault now strikes in a farm's first seconds, when one machine may have all three seats. If that machine loses its TCP then, Ctrl-C does not return ([checks-106](../bugs/checks-106.md)). That is the loss of all coordinators, which the promises set apart, but no case stages it in this way |
| `frames-use-what-a-third-user-has-on-every-machine` | As strict. The tool's failure still fails the frame, and the far frame now surely stays away |
| `listing-prints-no-eight-bit-control-codes` | As strict. It waits before it lists, and still demands that the text is in each listing |
| `private-leftovers-never-go-into-anothers-folder` | Stricter: the other user now always makes the folder before the frame ends |
| `waiting-for-anothers-job-removes-none-of-their-files` | As strict. The attack still follows the job's end |
| `ctrl-z-is-kept-for-a-slow-fg` | As strict. A line is called off only before the key is pressed, and by the script's own clock. The first key that is pressed is judged, and a shell that is always late fails the case by its time limit |
| `open_bugs.py` | It lost only the form of name for an open scenario, of which there are none |

**Is vproc's own slowness the reason for the longer limits?** Smaller copies of those six workloads were timed twice each on 25f200cf, and on the build from before the fixes, on a crowded machine.
A shell's making and removing of 5,000 files in `/tmp` took 2.8 and 3.5 s, against 1.3 s. So for `frames-after-many-removed-files-kill-no-node` it is: that set-up now takes over twice as long.
The deep files and the small databases were level in one pair of runs, and about 2.5 times slower in the other, which settles nothing. The sockets, the far file and the compiler were within 30% or faster.

## Other tests

| File | Finding |
|---|---|
| `e2e/test_data_path.py` | The 10 s stands. A listing that began just before the deadline counted before, and one now always begins then. So it passes what the old one passed at its luckiest, and the time to start one client more |
| `e2e/test_gateways.py` | Different, and no weaker for its question. It no longer bounds one machine's connections from the farm's start. What the shot adds is bounded as before, and the total is 10 where it was 12 |
| `e2e/test_detached.py` | The old demand was wrong for a random choice. 100 children give more chances to land on the node that must get none |
| `e2e/test_user_limits.py`, and the build in `e2e/test_ties.py` | **Longer limits:** the patience is now for each step and not for the whole. No promise sets that time, and the assertions stand |
| `e2e/test_left_behind.py`, the rest of `e2e/test_ties.py`, `e2e/ties.py` | As strict. Each order of events that a sleep stood for is now certain, and the assertions stand |
| `e2e/test_agents.py` | As strict. Only the killing of a process that has gone is let pass |
| `e2e/harness.py` | A helper, and a fuller message |
| `streams/races_test.cc` | `AReaderToldToWaitByAFormerHomeAsksTheNewOne` has the same race and assertion, after a set-up in another order. The rest is new |
| `client/session_test.cc` | Stricter: two more requests that must be refused, and one that must not |
| `room/mixtures_test.cc` | Stricter: it must pass, on ten seeds for three |
| `room/unsettled_test.cc` | Stricter than when it was written: the frames fork too. The fault and both limits are the same |
| `membership/membership_test.cc`, `native/test_agent.py`, `shell/cases` | Additions only |

## The simulator

| File | Finding |
|---|---|
| `sim/trial/trial.cc` | The new excuse needs a process that was lost, was adopted, and whose new parent wanted no zombies. Nobody can be told of such a one, so the old check was wrong |
| `sim/trial/trial.cc`, from f0d7619 to 65b4eea7 | The 10 s stands, and is 3 s with obituaries. Half of the schedules now have obituaries, and a fifth of the larger chaotic ones are a trickle of crashes, so old seeds name other schedules. **Schedules with subreapers never ran short of IDs,** because a deposit did not keep its IDs from being given out again. Deposits now claim their IDs ([core-80](../bugs/core-80.md)), so the exception is removed, and the first 33,000 schedules pass without it. Those with a sick node still have plenty of IDs, since they demand that a job starts |
| `sim/probe/action.cc`, from f0d7619 to 65b4eea7 | One more action is described. The rest is layout |
| `sim/scenarios`, `sim/CMakeLists.txt` | Stricter. The open scenario has the same steps in `exits.txt`, and must pass |
| `sim/plants/plants.txt`, `sim/shells/memory_files.cc` | They follow a changed line and a changed signature |

## The promise check

| File | Finding |
|---|---|
| `list.md` | All 149 promises are there in their first words, but for the names of their sources. None lost a judge |
| `judges/answers.py` | A new excuse from P33, only for the one user whose ticket is older than the last change of the secret, and only with that complaint. Such a ticket must fail |
| `judges/processes.py` | Two new excuses. Only the hog may be killed for memory, and another judge demands that. A job that printed nothing is excused if every node that its client could call was stopped |
| `clients.py` | A stopped client whose shell was lost is continued, once for each unanswered Ctrl-Z, within the same deadline. In just those runs a hang-up that failed to continue the job would not be seen |
| `trials.py`, `nemesis.py` | **A drain gets 4, 10 and 30 s where it got 4.** No promise sets that time, but a drain excuses some failed calls while it lasts. The lone pause is the same, with more to watch. There are more plots, in another order, so old seeds give other runs |
| `farm.py` | Separate machines now have access lists, so only the rig of one machine runs without them |
| The other judges, `selftest.py`, `story.py`, `campaign.py`, `world.py`, `jobs/witness.c` | Additions and fuller messages. No judge or plant was removed |

## docs/promises.md, from f0d7619 to 65b4eea7

No promise was dropped. Five admitted limits were struck, and request IDs are remembered for longer. Two limits read wider than they did, and each is a fix's recorded cost:

- A real program's next handler may also start inside one that forks or gets news ([programs-6](../bugs/programs-6.md)). Count and order stand, and Linux nests handlers too.
- A side of a partition that has one coordinator waits 2 minutes for its verdicts, and not 14 s. The 10 s never held without a majority of the coordinators.

## The new cases

Each new case that must pass was read for a sleep in place of an event, a bound on time and a race. None needed a change, and each passed at least four times on crowded cores. These rest on a length of time, with room to spare:

- `reader-of-an-empty-pipe-moves-while-its-writers-node-is-silent` leaves 2 s for what takes 50 ms.
- `overruns-are-counted-once-through-several-moves` lets 2.5 s of expiries go missing.
- `signal-reaches-a-frame-that-opens-a-log-while-its-origin-is-silent` allows 10 s for what takes 200 ms.
- `sigcont-undoes-a-stop-that-a-thread-has-not-yet-obeyed` has 20 s for 600 rounds.
- `ctrl-z-is-kept-for-a-slow-fg` has the least: its key must reach the client within 200 ms of its last look at the clock, if the line had used all of its 300 ms.

In `status-is-0-though-an-agent-stalls-after-telling-of-an-exit` no other message can come between the kill and the news of the exit, since the agent does both in one step.

The five cases of 74fc8ee6 and 19d93709 came later, and were read but not run. They wait only for events. Those commits changed no existing check.

## badb4e9f, f5029d8e and 318d5fbc

**The three cases that write a client's frames** are as strict as before. The added 0 is `has_terminal`, the new last field of `StartJob`. Each case demands that its job has started before it judges anything, and each passes, with its control.

**[core-15](../bugs/core-15.md) is still guarded.** `client-whose-second-node-lives-hears-of-a-death-amid-other-failures` has the older case's faults, timing and limit, and fixes only the client's second node.
On a build from before that fix it failed in 3 runs of 3, with the report after 25 s, and its control passed. With the fix it passed 16 runs of 16 on crowded cores, and no choice that could fail it by chance was found.
The variant whose second node fails too gave 13 s, as [core-460](../bugs/core-460.md) says. Both controls pass.

**The two lines for [files-458](../bugs/files-458.md)** do what they say, and its case and that of files-450 pass. But the cost that it gives "by reading" is real, and is a bug.
On a FUSE mount whose server keeps the locks, a program takes a read lock on a whole file and ends. Another of the same job, on another machine, then takes a read lock and asks to make it a write lock.
It is refused though nobody else has the file open, and if it asks to wait it is still waiting after 20 s. Both work on one machine, and both worked just before this fix. Both fail at 7e86621 too, and the fix prevents lost updates, so it should stay.
