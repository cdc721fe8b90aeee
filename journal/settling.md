# Answers without a settled view

[The design](../docs/settling.md) is in the documents. This is how it was chosen.

## The problem

With one node of 1,000 falling silent every 3 s, no view settled. On real daemons, 96% of `need` and `vp ps` calls and 41% of Ctrl-Cs then hung for over 15 s.
A silent node blocks the barrier for 4 s, so overlapping silences block it for ever. Absence, listings and departures to a dead node all waited for that barrier.
Waves hid two more: a flood made every member a target for good, and each view restarted every wave.

## Options

| Option | Outcome |
|---|---|
| Settle each job by itself, with a deputy for each tracker | Rejected by reasoning. A bare PID's tracker does not know the job, and losing a tracker with its deputy needs a muster anyway |
| Ghosts and musters, with only the job's claims confirmed before a move | Unsafe. A passes a process to B and dies; C answers the muster; B passes it to C and dies; the PID's tracker says "absent" (`no_pid_gate` in `models/settle.pml`) |
| The same, with two musters for a ghost | Unsafe. It only takes a third death (`no_gate_two_musters`) |
| A gate that confirms every claim by a round trip ([the experiment](paths/settling-spike.patch)) | Safe, but a move went from 24 messages to 26, and each claim needed a sequence number |
| **A gate that opens when the process has landed** | Chosen. 24 messages, and one counter for each process. A source that is the PID's origin is still not asked; if the destination dies it makes a ghost instead (`no_haunt` shows the need) |

Room needs no gate: a hold does not travel, since the matcher books the destination first.

## What each change gained

Forty simulated nodes, of which one falls silent every 2.5 s for 30 s (`tests/node/unsettled_test.cc`; seconds, median of five seeds). "Before" was measured at 2262ee74, with the experiment's copy of these tests.

| | Before | After | By |
|---|---|---|---|
| An unused PID is absent | 28.8 | 0.0 | Ghosts |
| A PID that was lost with its origin is absent | 30.7 | 5.6 | The rebuild, with prompt answers |
| A job ends, its child bound for a dead node | 30.8 | 0.0 | Departures end at the verdict |
| A kill returns, one worker lost | 30.7 | 2.9 | A flood adds no targets |
| A kill returns, the job on every node | 32.5 | 4.9 | Answers kept across views |
| A listing of that job returns | not run | 10.2 | The same |

Without failures nothing is added. In `make sim-costs` placement takes 8 messages, a move 24 and a signal to 20 nodes 95, as before.

## What went wrong

- **Random schedules do not find these races.** 1,500 passed with no gate, and 28,000 with no sweep. Both are scenarios now (`sim/scenarios/settling.txt`), and so are others that the plants showed to be missing.
  One rule has no plant: a wave's restart under a new tracker. The model needs it (`any_tenure`), but in the simulator other messages bring the wave to that tracker first.
- **The first row gate held up every move in a listing's scope.** The new `--churn` workload failed 8 of its first 64 runs: a lister fell silent, and untouched jobs could not move for 4 s.
  Nodes now give rows with their first answer, so only a process that arrives during the listing needs the gate. We changed the model to match.
- **The model has no zombies.** A child that is lost during a listing comes back as a zombie on its parent's node, which may have answered already. Collecting again after each death never ends for a wide job.
  So parents name their children, and after a death the lister asks for those that have no row.
- **Idle nodes stayed in a node set for as long as a signal was active.** Under churn each of them could fall silent and cost the job's end two more verdicts. They now leave, and the tracker keeps their outcome.
- **A wave that only looks was forgotten at each view,** which had hidden that nobody tells a node of its end if the node's teller dies. Six of 32,500 schedules left such a wave behind.
- **A listing guessed an orphan's new parent from the subreapers that it had at the start.** Over 4 s that gave a wrong parent, once in 4,000 runs. The orphan is now asked itself.
- **A wave waited for the fate of any job's child,** so an untouched job's listing could wait for a verdict.
- **"Five verdicts" does not hold for a listing, or a signal that finds nobody, whose processes' origins die too.** It may have to prove several absences in turn, each under a new tracker: 9 of 300 runs took over 22.5 s with nine of 14 nodes failing.
  The promise is made only while the trackers stay, and the simulator demands twenty verdicts otherwise.

**Still failing.** About one `--churn` schedule in 1,500 fails since `LeaderSearch` shuts out the moves of every job's first process until it ends. And in one of 7,000, a listing of the cluster
took over 90 s; its flush alone took 49 s. We suspect exits that wait for a dead parent whose origin keeps returning, and have not shown it.

## Streams

Every home that had ever moved waited for a ruling in every view. So under churn a pipe that had followed its reader never ended, though it had nothing on a failed node, and no home could move.

Now a home needs a ruling only if it has moved and a holder has died, or if it is an heir. The arbiter keeps a case across views until it has rebuilt it. Arbiters are coordinators:
the old choice depended on the number of members, and a thousand arbiters would each have called a muster. `models/stream.pml` has the rules, and shows two that are easily missed. We had missed the second.

- A claim that an arbiter has noted must not confirm a newcomer's hold, or the source lets go before any home counts the destination (`claim_confirms`).
- A release, followed by a new holding on that node, can be overtaken by the ruling that names the new one, and then ends it (`releases_unnumbered`). By reading, the barrier had this race too. Releases now carry a number.

The model has one deputy and one hand-over, and its arbiter lives. A change of arbiter, a second heir and an unconfirmed hand-over are covered only by the seeded tests, which run again with views kept from settling (`streams.unsettled`).
One of 1,500 such seeds found a hang: a verdict released a waiting offer before the dead reader was a ghost, so the new home never asked for a ruling (`streams.offer_at_a_verdict`).

## The sweep

After any death every node asked after every parent: 720,000 messages at 4,000 nodes, against 27,000 without. It cannot just go. A parent moves from A to B, and B dies with its announcement undelivered;
the child's hint names A, which lives, so its parent-death signal never comes. Only children with such a signal or a subreaper are swept now.

Another child may so not know that it is an orphan, and if its own node dies, nobody names that node. But its job is already known to have lost a process: the parent.

Two other ways were thought through and dropped. If the source announces the move, announcements can pass the commit, and exits bounce in the main job.
If the child's tracker reports a ghost of its parent's claim, that misses a parent that exits as its node dies, and a tracker that changes meanwhile.

**Not yet shown.** The last change had 28,000 schedules. With 10 for each workload, 84 of 97 plants were caught, and two more were caught earlier by longer runs. Still to be caught are `move-unconfirmed` and `one-flush`, which the new rules may mask, and
`left-frozen`, `stall-kills`, `fork-escapes`, `late-view-unknown`, `restart-unnoticed`, `refuser-leaves`, `joiner-founds`, `setpgid-from-the-grave` and `stale-obituary`.
The check of progress under `--churn` allows twenty verdicts for a process that was born on a failing node. It failed with five.
