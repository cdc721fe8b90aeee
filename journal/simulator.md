# The simulator, and what it found

**The problem.** The promises are about races between moves, signals, exits and crashes. A real cluster shows such a race once in a long while, and
then not again. We needed to run the shipping code through millions of interleavings, judge every answer, and replay any run.
All times here are from a shared 32-core machine that was usually overloaded.

## How answers are judged

**A search for a serial order** that explains the history is the usual way. We did not build one. A group signal is by contract not one
step, so much of the fine print has no serial form, and a search does not scale to 800,000 processes.

**Chosen: an observer that sees every node, and judges each answer over the whole call.** The model knows what was *surely* so throughout
a call, and what was *possibly* so at some moment. "No such process" is wrong if a target surely existed; success is wrong if none possibly did.
It reads nothing of the core's state but the final census, and knows no message, so the protocols can change under it.

The hard case is a process in flight to or from a dead node: nobody knows yet whether it lives. Excusing those would excuse the most
interesting bugs. So the model *holds the answer against the process*, and fails the run if it ever runs again.

**Our wrong guesses** were nearly all about what the model may take as sure. A group was taken as surely changed when its process saw the change,
before the caller had its answer. A failed move was taken to undo an earlier, committed move to the same node. The cluster was taken to
be at rest while a stalled commit, or a vote on a node whose lease was running out, was still on its way. And the simulator at first gave the store's
answers to the ledger outside a turn, which the daemon never does: that showed as a process that got a signal after its node's verdict.

## How runs are drawn

- **Bursts.** Calls come in bursts of 10 to 80, at random times and just after a view change. Spread evenly, they would seldom overlap.
- **Each run has its own mix** of calls, signals and faults, with many weights at zero.
- **Faults are aimed** at a kind of message, each kind equally likely, so the rare ones get their share.
- **Some runs are mild on purpose.** "No call fails without a fault", "a stall kills nobody" and the 10 s cannot be checked in chaos.
- **Ten minutes cost nothing.** Duplicate filters age by a tick a minute, so the end of a run jumps every clock a minute at a time.

A run costs about 6 ms of CPU. A profile put most of that in heartbeats and the queue of events, not in the core.

## What it found

The core had never run when the simulator first ran it. 60 of the first 30,000 schedules failed, most of them over orphaned groups and terminal stops.
The rates are those at which each bug first showed.

| Bug | About one run in | Fix |
|---|---|---|
| SIGCONT and Ctrl-C did not cancel a SIGTSTP that was waiting for a silent tracker | 1,000 | They do |
| A group was called orphaned, because its tracker hears of anchors at leisure | 2,500 | The members are asked, in the rounds that prove absence |
| A parent found a child lost as it landed, which hid an older zombie: **wait hung for ever** | 30,000 | The table is whole before any child is checked |
| `ps` left out a child that exited on a node which joined the group during the listing | 30,000 | Such nodes are flushed too |
| A child whose move had a dead end was on no node and not yet a zombie, so its group seemed empty | 30,000 | The wave waits for its fate, and its parent stays put |
| A kill that ended a job said "no such process": the job's nodes had left with the proof | 12,000 | They leave it with the tracker |
| exec discarded a blocked SIGCHLD | 5,000 | It does not |
| A view's commit landed after its timeout and nobody knew, so **no job could be recorded again** | 5,000, once drains were added | Coordinators look every 2 s |
| The first messages to a restarted node lacked the older active waves, so **an effect overtook its signal** | 100,000 | What a peer was told is kept by incarnation |
| A child forked into a sibling's group, by a parent that had just moved, got a signal that was over | 300,000 | Waves wait for such parents, and reports carry marks |
| A listed job's ID was reused while the coordinators changed | 300,000 | The old ones keep it reserved until the view settles |
| A job's status or record was lost if every coordinator died before the store had it | 3,000 | The ledger waits for the store: see [job status](job-status.md) |
| A full queue dropped a group signal while the sender heard of success | 3,000, once queues were made tiny | It refuses only where the sender will hear, and the process then stays put |
| A fatal signal overtook the handlers of a process that had been stopped | 100,000 | Their time starts afresh at SIGCONT |
| A late copy of a wave, or an abandoned attempt at a kill, hit a group founded since | 300,000 | A founder asks the tracker which signals are over |

One fix was wrong at first. For a child in doubt we made up a row for `ps`; five runs in the next 100,000 showed that nobody can know its node.
Waiting for the answer was also less code.

The model was loosened twice. A group may still be called *not* orphaned just after its last anchor has gone, which only lets a terminal stop come first; at
rest the answer must be exact. (That was [wrong](orphaned-groups.md), and is mended.) And one case is excused: an abandoned attempt at a kill by bare number can reach a successor, if the number is reused before the attempt moves on.
It showed in about one run in 5,000, all with at most 10 PIDs a node; a real node has a million to get through first. It has since been [closed](bare-numbers.md), and the excuse removed.

## Whether the checkers work

On the code of `9d524e4` there are 77 plants, and `make plants` caught 76: 56 by random schedules, and 20 only by their scenarios. It missed `move-unconfirmed`, which had become harmless, since a move now
checks the same thing again at its commit. The plant now takes out both checks, and run alone it is caught.

`make plants` puts bugs into the code, one at a time; nine are bugs from the table above. At `c143d0d` there were 42, and all were caught. Random schedules alone caught 38:
24 within 100 runs, and the slowest at run 16,033. The other four need a race so narrow that 10,000 runs missed it, and only their scenarios catch them.

At `fac9fbb` there were 64, and all were caught: 49 by random schedules, the slowest at run 8,035, and 15 only by their scenarios. The run before it, at `0c639b5`, had
missed one in 50,000 schedules, `stale-report-wins`. It has a scenario now, `reports-cross`.

Plants also showed the simulator's blind spots. Clients never started a job on a node that was still recovering, so a PID given out too soon went
unseen. Races that need news to go round one slow wire in several hops almost never came by chance, so some wires are now slower for a whole run, and
those races have scenarios of their own. And the first table of catches was false in two rows, because the sound code failed on that seed too;
the runner now checks the sound code first.

## Results

| Run | Commit | Result |
|---|---|---|
| 1,000,000 schedules, seeds from 6,000,000 | `cc2815e` | None failed. 81 minutes of CPU. Each of the 54 rare branches in the simulator's program was reached, the rarest 3,284 times |
| 1,000,000 more, from 8,000,000, once waves were kept out of other jobs' traffic | `7b1ec29` | None failed. 86 minutes of CPU. All 55 rare branches were reached |
| 300,000, from 30,000,000, with [fewer excuses](excuses.md) | `37ab6ca` | None failed |
| 1,000 nodes and 808,040 processes: Ctrl-C on one shot of 40, with moves and a crash | `7b1ec29` | Passed, in 83 s of CPU and 2.3 GB |
| 5,000 schedules under the address and undefined-behaviour sanitizers | before the last fixes | None failed |

Five earlier campaigns of a million were each cut short by the bugs that they found.

## Millions of schedules

One clean million showed little: the next three failed three times. So we added a workload that dwells on job control, and ran both on 192 to 256 cores, where a million take 20 to 25 s.
After each campaign we read the failures' traces, mended what they showed, and began again with new seeds. Of the 154 like failures in the second, three were read.
A mend changes the schedules, so the seeds that had shown the system's faults were not replayed after it. Each fault was staged as a scenario instead, but for those 154, which the next campaign no longer had.

| Commit | Mixed | Job control | Failed | The system's fault | The model's |
|---|---|---|---|---|---|
| `ac283e7` | 3.8 million | 11.8 million | 4 | [A late copy of a signal](changing-groups.md#a-signal-that-is-over-must-stay-over), in two ways | |
| `e847f80`, with more signals to empty groups | 5.8 million | 8 million | 160 | [A new check of parent IDs](lost-parents.md); [a STOP that returned early](changing-groups.md#a-stop-that-changes-group), twice | 4: two calls that had not returned, and two lost children whose group or session it could not know |
| `21f82e9` | 4.8 million | 9.6 million | 3 | [A repeated `setpgid`](changing-groups.md#setpgid-on-a-zombie), twice; [one from a dead parent](changing-groups.md#setpgid-from-the-grave) | |
| The code of `f775647` | 9.6 million | 16 million | 2 | [A hang-up for an anchor that had gone](changing-groups.md#a-stop-that-changes-group) | |
| **`9d524e4`** | **12 million** | **18 million** | **None** | | |

The code that the simulator runs has not changed since `9d524e4`. In that campaign each workload reached all 70 rare branches, the rarest 3 and 10 times, and each of 98 scenarios passed 12,000 runs.
The run of 1,000 nodes and 808,040 processes passed again, and the counts of messages below are unchanged.
Each campaign but the last found something that the one before had not, so a longer one may too: thirty million show only that what is left is rarer than about one in ten million.

A workload finds what it does often, and the new one is no exception. Three of the bugs were found by no schedule,
but by trying to prove a rule once a schedule had broken it.

## Costs and models

Messages between nodes, with all the housekeeping but without link acknowledgements (`make sim-costs`):

| Operation | Messages |
|---|---|
| Fork here, exit and wait, 100 times, away from the job's origin | 0 |
| Fork on a node that is new to the job | 8 |
| Kill a child; kill a stranger | 2; 4 |
| Migrate to a node that is new to the job | 24 |
| Exit on another node; wait for it | 6; 0 |
| Signal a group on 20 nodes, of 20 members; of 2,020 | 95; 95 |

The Spin models have three nodes. They found nothing that the simulator had not, but they cover every order of their few steps. Each of 26 searches with one rule taken out finds an error.

| Model | Searches | States |
|---|---|---|
| `migration` | 3 moves, 2 crashes | 176,323 |
| `exit` | 3 moves between parent and child, with 1 crash; with 2 | 87,475; 942,625 |
| `wave` | six, with up to 3 moves, a fork, a crash and two hops through another job, though not all at once | 120,716 to 1,007,907 |

The wave model takes the barrier at its word, and has one wave, no relays and no setpgid. Those are left to the simulator.
It has the rules of [many waves](many-waves.md): retirement by subscription, claims that carry no wave, and a wave that enters another job's traffic only once a
signal has linked the two. Five searches take out one of these each, and all five find an error.
