# What the model excused, and fixes that had no test

**The problem.** A checker that accepts too much passes a million schedules too. The excuse for [orphaned groups](orphaned-groups.md) had had a second
reader, and still hid wrong answers. So we read every other condition in `sim/model` and `sim/probe` that lets an answer pass, narrowed it to what one machine
could do, and ran the simulator on the unchanged system to see what fell out.

## Excuses

| The model accepted | Failures once narrowed | What we did |
|---|---|---|
| A parent's `setpgid` on a child that had executed a program | 471 in 30,000 | **A wrong answer.** It now fails, with `EACCES` for a real program. `setpgid-after-exec`. That mend broke a call that was made again after a crash, once in 400,000 runs; a repeat is now recognised (`setpgid-repeated`) |
| Any report of a stop, if the child had ever had a stop signal | 1 in 30,000 | **A wrong answer:** `wait` reported a stop after `kill -CONT` had returned. That kill now waits until the parent knows. `continued-at-once` |
| A fatal signal overtaking handlers, in any run with faults | 1 in 150,000 | **A wrong answer:** a pause of the node used up the handlers' 200 ms. They are now counted in ticks. `paused-handlers` |
| Any state but "zombie" in a listing, until rest | 4 in 150,000 | **A wrong answer** in the new code: a group's STOP returned before a member that was leaving the group had stopped. `stop-while-leaving` |
| A parent ID that names a process already waited for | Mended before it was narrowed | See [orphaned groups](orphaned-groups.md). The plant `exit-outruns-orphans` is caught at run 5 |
| A missing SIGCHLD | None | Checked now |
| `wait` for a group returning any child that had ever been in it, and "no children" if any had changed group | None | Only while the change is under way |
| A lost child's zombie in any group that it had ever been in | None | Likewise |
| Any error from a move, in a run with faults | None | A final error needs its own cause |
| Any refusal to fork into a sibling's group; any failure to start a job | None | Both need a cause |

Four more went later: [a parent ID that lags a node failure](lost-parents.md); [`setpgid` on a zombie](changing-groups.md); any child leaving no zombie, if its parent had ever ignored SIGCHLD; and
every anchor counting until its exit is reported, in a group that one child was forked into. The last was narrowed too far at first: a `setpgid` or `setsid` that ends such an anchor's role must count late too.

These stay:

| Excuse | Why |
|---|---|
| After a node failure, a hang-up lags the report | **Not what one machine does.** The report must not wait for recovery. It is exact at rest |
| "No such process" from a kill that was delivered, under a fault or a retry | The target was gone by then, so the answer is true |
| A kill may succeed on an orphan that has ended | Init may be slow to reap on one machine too |
| A retryable error, or a gap in a partial listing, anywhere in a run that has faults | The contract allows it. Only the 8% of runs that have none rule it out |
| "Too many processes" whenever PIDs are few; a full queue once that many signals have ever come | Only in runs with tiny limits. Loose, and not narrowed |

## Fixes that had no test

From the log and the journal we listed the fixes that no test of their own held. Each test below was run with its fix taken out, and failed.
For the core, taking it out is a plant, so `make plants` repeats the proof.

| Fix | Test | Why the simulator missed the bug, or could not keep it out |
|---|---|---|
| `95543d0` A group is orphaned only after all the rounds | `stopped-in-flight`; plant `anchor-in-one-round` | Chance needs about 8,000 runs |
| `b0c5dfc` A process that refused a signal stays put | `refused-then-lost`; plant `refuser-leaves` | It takes a full queue, a move and a crash in one round trip. 15,000 runs missed it |
| `b0c5dfc` So does a parent with a child in doubt | `doubter-moves`; plant `doubter-leaves` | The parent must move twice while one question is out. 15,000 runs missed it |
| `8a033a7` A restarted peer is told of the waves afresh | Plant `restart-unnoticed`, caught at run 583 | No scenario. The plant is coarser than the bug, which took 100,000 runs |
| `c614291` A later wave retires the earlier ones | Plant `earlier-wave-stays`, caught at run 1,530 | It did not miss it. No scenario |
| `da83080`, `4f2d6d7` exec keeps SIGCHLD; a founder hears which signals are over | Plants `exec-discards`, `founder-uninformed` | Scenarios held these already, but nobody had shown it |
| `c6d5fc6` A listed job's ID stays reserved as coordinators change | `LedgerTest.AListedJobsNumberStays...` | Found at one run in 300,000, which `make test` would not repeat |
| `c1152e3` Listings show only what the store holds | `LedgerTest.AListingShowsNoStatus...` | Its clients await jobs, and never list them |
| `f6405e9` Only an eighth of the nodes are crowded | `MembershipTest.OnlyTheWorstEighth...` | Its balancer is off, and placement is no promise |
| `f1e4d6e` A damaged image names a stream before it exists | `Races.ADamagedImageMayName...` | It damages no image. A fuzzer found this |
| `0374e96`, `cd89d91` capget takes our PID; programs get the ordinary scheduling policy | `family.c`, `test_hosting.py` | It runs no real programs |

Still without a test that surely fails:

- `8eec3bc`, a continued process's handlers get their time afresh. The wait is now counted in ticks, which stop with the process, so the bug cannot be put back as it was. `stopped-handlers` covers the case.
- `7e350e2`, `vp cluster up` waits for a farm's coordinators. The farm's test met it in a third of its runs on a busy machine, but cannot force it.
- `becce00`, the tenths of a second in what `up` prints.
