# Answers without a settled view

[The design](../docs/internals/settling.md) is in the documents. This is how it was chosen.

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
- **The first row gate held up every move in a listing's scope.** The new `--churn` workload failed 8 of its first 64 runs: a lister fell silent, and untouched jobs could not move for 4 s.
  Nodes now give rows with their first answer, so only a process that arrives during the listing needs the gate. We changed the model to match.
- **The model has no zombies.** A child that is lost during a listing comes back as a zombie on its parent's node, which may have answered already. Collecting again after each death never ends for a wide job.
  So parents name their children, and after a death the lister asks for those that have no row.
- **Idle nodes stayed in a node set for as long as a signal was active.** Under churn each of them could fall silent and cost the job's end two more verdicts. They now leave, and the tracker keeps their outcome.
- **A wave that only looks was forgotten at each view,** which had hidden that nobody tells a node of its end if the node's teller dies. Six of 32,500 schedules left such a wave behind.
- **A listing guessed an orphan's new parent from the subreapers that it had at the start.** Over 4 s that gave a wrong parent, once in 4,000 runs. The orphan is now asked itself.
- **A wave waited for the fate of any job's child,** so an untouched job's listing could wait for a verdict.

## The search for a first process

While the coordinators looked for a lost first process, every node refused every job's first process, until the last silent node had its verdict. That failed 16 of 20,000 `--churn` schedules.
The searcher now tells all nodes, at most every 100 ms, which it still seeks (`moves-during-a-search`). A node could instead have asked when it met such a move, with fewer messages. But the move would then
have depended on the searcher for the whole search, and under churn there is always one.

## The census

A listing of the cluster took over 90 s in 2 of those 20,000 schedules. On daemons it missed 21 s in six runs of six, where four nodes fell silent for 6 s in every 9.

**The cause.** A listing needed trackers to say that PIDs had gone: of each lost parent, and through the exits and adoptions that it waited for. A new tracker needs two musters, which is 8 s under churn.
An origin that is away for 2 s after its verdict, and then back for 3, never has a tracker for so long. The listing then waited for ever (`listed-without-trackers`).

| Option | Outcome |
|---|---|
| Keep a returning node from tracking, or from joining, until a surrogate has rebuilt | By reasoning, each absence then takes up to five verdicts, and a listing needs three in a row |
| A second, steady tracker for the PIDs of dead incarnations | It would bound exits and moves too. Every claim and the gate would have two trackers, and a listing would still need two absences in a row. Not built |
| Let the listing judge those who were on a node when its wave came, and ask trackers about the rest | Built first. The wave took 3 to 12 s, but 2.7% of listings still took over 22 s, and one in 8,000 over 90. All that time went on processes that were born or had moved during the listing |
| **List only those born ahead of the wave** | Chosen. One of 20,000 took over 22 s |

The wave goes ahead of every message, so it cuts history in two, as in Chandy and Lamport's snapshot. Each node knows who was there at the cut, and a commit names those of its processes that were not.
The ancestors of a listed process are all older than the cut. The listing misses no such process that lives (`listing` in `models/settle.pml`), so one with no row is dead. The rest follows on the lister's node, with no message, and is not in the model.

- An orphan's parent is the first of its subreapers that has a row. A process that gets a new subreaper shows the lister before it answers, or the guess that failed before would be back.
- A dead child, or a deposit whose parent is dead, is a zombie. So no exit or adoption that has outlasted a verdict is waited for. Such a zombie can be listed just before `wait` would return it, as a traced one can on Linux.
- A subreaper's own search for strays must not end before the statuses have come, so it is no census.

Three mistakes came out in the first 50,000 schedules. A zombie had the group that its deposit named, though its own node knew a later one, so nodes now tell of the exits that they have in flight. A dying subreaper takes no withdrawals, so its deposits brought back a child that had been waited for. And a deposit can lag behind a parent's `setpgid`,
which the checker allowed only once the zombie had been adopted ([the change](retired/settling.md)).

The next 740,000 found three older bugs. A process that turned its subreaping off and on again could refuse an orphan and then take its deposit, which nobody withdrew. After any later failure it was told that this
stranger had been killed by node failure. The orphan now withdraws it (`refused-then-deposited`).
SIGCONT waited for every stop that was being decided, later ones too, and so took over five verdicts twice in about 10,000 schedules whose trackers all stayed (`continued-before-a-stop`).
And a signal that ended a move released a deposit's claim, on which the tracker started a waiting wave inside the first, and the node crashed. Such answers now wait for a timer. That one has no scenario: one schedule found it.

**A signal that reaches nobody.** At 160394c5, seed 4000590989132343 had a SIGCONT to a job that took over five verdicts though all trackers stayed.
A proof of absence starts again in every view, and waits for the muster of each node of the set that has died. That is bounded only because nodes with no members leave the set in 250 ms.
But SIGCONT and SIGSTOP kept every node in it, for their last round. A wave now keeps a node only if it has found something there (`continued-in-vain`).
A `setpgid` into an empty group hung in the same way (`joined-in-vain`).

## Sockets and folder locks

Registrars emptied their tables in every view, and waited for it to settle. So under churn every first `flock` of a folder hung, and so did every refused `connect`. Entries never pass between nodes, so one muster rebuilds a table,
and only a new registrar needs it. Keeping the table brought two races that emptying it had hidden or made rare. A grant that a view had dropped could be withdrawn after its repeat had been granted, so each repeat has a new number.
And an answer from the last registrar was believed, so answers now carry their view.

Both were also listed by path alone. A folder that was renamed could be locked twice, and a socket that was published by a rename, as ssh does, refused its callers. Each is now listed by its mount and inode too.
The number cannot replace the path: a file server's own machine has another mount, and some file systems number inodes on each machine. The inode alone would make the tops of two mounts one lock.
So a first lock costs two round trips. A WAL database is still listed by path, as SQLite itself finds its log.

Nothing else in `src/` waits for a settled view but the rule that removes nodes with no data path, which counts a failure as over only then.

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

## What a campaign costs

At -O2 one core runs 74 schedules a second of each of the first three workloads, 65 of `--sick-node` and 15 of `--churn`. The checkers are not among the costs: 82% is the nodes' own turns, much of it heartbeats,
and no function has over 10%. The agenda was the largest, and now keeps its actions out of its heap. We did not time that by itself. Preloading jemalloc gained 11%, which is not worth a dependency.

## The plants

Eleven plants had escaped, and a twelfth had been dropped since nothing caught it. None was harmless. Each now names a scenario, as do two that random schedules have since stopped finding, and `make plants` fails if that scenario stops catching it.
Four had been hidden by the new rules, which give most news a second way to travel:

| Plant | What hid it | What the scenario does |
|---|---|---|
| `move-unconfirmed` | A parent answers a report only once the group and session are confirmed | Gives the job another tracker than those |
| `refuser-leaves` | The destination tells the tracker of the refusal, ahead of its answer to the muster | Lets the view settle first, by another way |
| `joiner-founds` | A group is founded in its tracker's tenure, and no longer in the view | Changes the tracker between a client's attempts |
| `any-tenure` | Any message of the sender, a seeker or the ledger spreads the wave | Follows the model's trail, with the sender mute and no ledger |

## Subreapers in a long campaign

792,000 schedules ran on 160394c5, and four failed. One is the late signal above. The others were seeds 2003798504999725 and 2004080632928496 (a process has the wrong parent), and 2003590810745403 (two subreapers adopt one process).
Asking what else could let two adopt one process gave four more faults, which no random schedule had shown. Each has a scenario in `sim/scenarios/exits.txt`.

| Scenario | The fault | The rule now |
|---|---|---|
| `late-news-of-a-subreaper` | A dead parent's late news put that parent back among the subreapers | From a former parent, only those above the present one are taken |
| `offered-after-adoption` | A subreaper adopted what a farther one offered, though a newer one had it | It adopts only by its own deposit, and after the same questions as if it had found the loss itself |
| `lost-while-depositing` | The nearer had a deposit, and the farther an older one that did not name the nearer | Deposits are made in turn, the farthest first |
| `discarded-by-a-new-subreaper` | A parent that ignores SIGCHLD let go of the PID before the deposits were withdrawn | It claims the PID until then |
| `lost-between-new-subreapers` | An ending parent let go of its claim while it sought a lost child, so a subreaper that did not know that parent took the child too | It keeps the claim, and asks the tracker only for hosts |
| `collected-before-its-parent-hears` | An orphan was adopted and waited for, and its node died before the old parent heard. That parent handed it on as lost | Subreapers remember what those below them have collected |

A second look before adopting was our first plan. It does not mend the third row, where both look and find nobody.
We also thought of letting the adopter tell the farther subreapers that it comes first. A deposit still on its way could undo that, and offers and such notices could wait for each other.
The price of the order is a round trip for each nested subreaper at a fork and at an exit, where all shared one.

The first form of the last rule refused every adoption of a process whose deposits had been withdrawn. That lost a zombie in 3 of 13,000 schedules: its parent had begun to wait, and then exited.
With the rules as they are, 106,000 schedules with subreapers have passed.
