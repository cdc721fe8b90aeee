# What the running system got wrong

The simulator had passed a million schedules when the [campaigns](../docs/promises.md) were first run. They found nothing wrong with
signals, exits or moves in the core. What they found lies around it: in the client's service, in real programs, and in what load does to timers.

## A job that ran, and was never listed

A job was started on a node that had been cut off 0.2 s before. It printed its ID. `vp run` reconnected and said "killed by node failure", and
`vp wait` then said "no such job". The contract says that the job stays listed. (`short`, seed 4.)

The first process ran at once, while its record was still on the way to the coordinators. The client had a special case for that: it killed
whatever was left and made up a status. Letting the client supply the missing record would have let any user write records for any ID. Instead
the first process is now held until the store has its record, and the special case is gone. That puts one write to etcd before each launch, and no job
begins while etcd has no quorum; none could end then anyway. Test: `StartTest.AJobDoesNothingUntilItIsListed`.

*Why the simulator missed it:* it holds the ledger to what the ledger has acknowledged. That a job's own output gives its ID away
is known only with a client and streams, and its random schedules have neither.

## Ctrl-C that never returned

At 1,000 nodes, on saturated cores, four shots of 70 never ended. Their workers were gone, and some group leaders slept for ever. (`farm`, seed 12.)

Slow nodes made the clients move on, while their requests to attach still lay in the nodes that they had left. Two nodes could then read the
same record and both take seat number *n* + 1. Each waited for a seat with a *higher number* before giving way, so both stayed, and whatever was
written to the abandoned one was never answered. A seat now gives way to any that beats it in the merge. The cause was found by reading, and
`StartTest.OfTwoSeatsThatAreTakenAtOnceOneIsGivenUp` failed before the change.

*Why the simulator missed it:* seats belong to the daemon's client service, which its random schedules leave out. The tests of reconnection
let one attach finish before the next.

## Signals that changed places in a real program

A program was sent SIGURG and then SIGPROF, and handled them the other way round. (`short`, seed 5.)

The next signal waits for the last one's handler, but for a second at most, since a handler may never return. The program had been in a write
for 1.7 s, behind a broken link, so that second was spent before the first signal was even delivered. Just as the kernel took it, we sent the second,
whose handler ran on top of one that had not begun. Now the second counts only from when the signal stops being pending, and only while the
program could run. `test_real_programs.py` shows the old fault with 60 programs and a stopped client.

*Why the simulator missed it:* it runs no real programs. Their own tests raced signals with moves, but never held one up for a second.

## Moves that failed for load alone

With no fault, while 40 shots ended at once on saturated cores, seven moves answered "retry". The contract says that load never fails a call.
(`farm`, seed 12.)

A move gave up when its destination or its parent's node was a suspect, on the theory that load alone makes no suspects. It does: 1.2 s without
a core is enough. The process is still thawed at once, but the move is tried again until that node speaks or has its verdict.
Scenario: `suspect-destination`.

*Why the simulator missed it:* its nodes compute in no time, so there a late heartbeat always has a fault behind it, which excuses the answer.

## A finished job that was gone at once

`vp wait` said "no such job" of two jobs that had ended a moment before. (`soak`, seed 11.)

The ledger keeps the latest 1,000 finished jobs, and judged "latest" by the wall clock of the node where each ended. One node's clock had just jumped,
and a job that it stamps in the past is the oldest. A coordinator now ages the ends that it witnesses by its own steady clock. One that takes
over still has only the stamps to go by. Test: `LedgerTest.AJobThatEndsAfterAJumpOfTheClockIsStillTheLatest`.

*Why the simulator missed it:* its nodes share one wall clock, which never jumps.

## No real programs on a node that could write no file

The first real program on a daemon with a file size limit of 0 ended with status 126, and a message that blamed seccomp. The filter was compiled
through a file in memory, which the limit binds too. It goes through a pipe now. A disk that was really full would not have shown this.
Test: `test_real_programs.py`. The simulator has neither real programs nor limits.

## A pipeline that lost lines, and succeeded

Two pipelines of 222 gave status 0 under `pipefail`, with 831 and 666 of their 900 lines. (24 machines, seed 1654.)

The machine that was home to their pipes lost power after the writers had finished, with the last lines still unread. `read` got `EIO`, said so, and
returned 2. But `while read` ends on any failure, with the status of its body, so nothing told the script. On one machine a pipe cannot fail, and no script
is written for it. Such a `read` now ends its shell with status 2, as a failed command substitution already did. On a terminal it still only fails.
Test: `Failures.ALoopThatLosesItsPipeDoesNotSucceedThoughItsWriterDid`, which failed before. A real shell's own `read` is beyond our reach.

*Why the simulator missed it:* its tests of streams took a complaint on stderr as proof that the loss had been noticed, and never asked for the status.

## An etcd member that voted with an empty disk

Found by hand, in checking that "a node that returns with an old or empty disk catches up before it votes". With one member down, a job ends with status 7. Everything stops,
one of the two members that have the status loses its disk, and it is started beside the one that was down. They elect a leader, and the job is gone.

etcd refuses a member with an empty disk only if a peer is there to say that it has run before. `vp cluster` now keeps a mark beside each member's data, and one that has the mark and no data
can come back only as a learner, under a new ID. The systemd unit asserts that the data folder exists; we have not run that under systemd. `--wipe` and the operator's guide
had both admitted the new member with a vote, and now use a learner. Test: `test_an_etcd_member_with_an_empty_disk_elects_no_leader_that_lacks_a_status`.

**An old disk lost the job in the same way.** Nothing on a disk says that it is old. While the leader lives it remembers how far the member had got, the member
stops with a panic, and `vp cluster up` says to wipe it. With the leader down as well, two of the three members have failed, and the operator has to know.

That panic proved a poor alarm: on a busy machine, `vp cluster up` named nobody in 4 of 30 runs of its test. A leader elected since the member stopped remembers nothing of it, and just catches it up.
So `vp cluster` now counts a member's starts both in its data folder and beside it, and refuses a folder that has fewer, whoever leads and whoever is down: 30 of 30.
A copy made since the last start, or of the whole machine, still passed. The mark, the count and the unit's assertion have since given way to [a guard](old-disks.md).

*Why the simulator missed it:* its store is a map that never forgets.

## A node that was removed long after its path had healed

About one simulated schedule in a million ended with "a minute after the faults stopped, X does not end". We took it for a lost exit or a stuck move, since in most of the traces X had moved or
been forked across a broken path. Nothing hung. All ten seeds that we traced had one course:

1. A node lost its [data path](data-paths.md), and said so. A coordinator proposed the view that marks it, but the store was stalled or out of reach.
2. The path healed, and the node withdrew its word. The faults stopped, the cluster came to rest, and the checker drew up its list of the lost.
3. The coordinators learnt of the marking view only now. Nothing could clear a mark, so four seconds later a node that had long been well was declared dead, with its processes.
   The loss was reported correctly, but the checker, which allows none after rest, waited for X to exit.

| Option | |
|---|---|
| Let the checker wait until no view is unknown | The schedules would pass, and healthy nodes would still lose their work |
| Take the proposal back | A commit that has timed out cannot be recalled |
| Clear the mark when the node stops saying that it is cut off | It also stops when nobody complains, and others avoid a suspect. A broken node could be marked and cleared for ever |
| **Clear the mark on proof** | Built; the others were only reasoned. The proof is the one that a removed node gives to come back |

Clearing is safe for the lease, because votes count only in the view in which they were cast. In the first six seeds the mark now stands for 1.1 to 1.7 s, and all ten pass with the checker unchanged.
Tests: `ANodeWhosePathHealsWhileTheStoreStallsStays` and `ANodeWhosePathHealsJustAfterItsLossIsRecordedStays`, which both fail without the clearing.

*Why it was so rare:* we knew that a marked node was removed even if it healed, and the checker accepts any death during a fault's aftermath. It objected only when the mark came after rest.

## Last words that passed a dead process's lines

A short campaign (seed 896240320, at about `b8366fe`) broke promise 5: eight lines of a process reached the client after its parent's report of its death. Nodes failed so often that no view settled for 13 s,
and the gateway [held the client's output](../docs/internals/write-behind.md#a-client-that-does-not-answer) all that time. The order of the lines in the record gave the course:

1. A child wrote, and its lines were held. Its node died.
2. The parent reported the death, and that line was held too. Then a process moved away from the parent's node, with that line in its debt.
3. That process's new node died, so its old one gave the backlog to the gateway as last words.
4. The view settled. The gateway sent the last words first, with the report in them, and then what it had held.

| Option | |
|---|---|
| Pause fewer clients | Done too: a client's first connection is never paused. But one that has reconnected must be |
| Drop what is held from a node when it dies | Built first (`8965542`). It mends the order, but a process may have moved because the gateway had its line. When both its nodes died, the client was told of the move and never got the line |
| Send last words after all that is held | Only reasoned. What is held may report their own writer's death |
| **Send them where their writer's death falls among the held frames** | Kept. Each frame holds the requests of one view, and knows who was alive in it |

Last words were written before their node knew of that death, so they can report only earlier ones, and those writers' lines are in earlier frames. Word of the death itself is sent in a view that has it, and so is in a later frame.
Tests: `LastWordsDoNotPassTheHeldLineOfAProcessWhoseDeathTheyReport` gave the campaign's wrong order before, and `AHeldLineArrivesOnceItsWriterWasSeenToMoveThoughBothItsNodesDie` fails if held lines are dropped.

*Why it was so rare:* it takes a paused client and three deaths with no settled view between them. The tests of last words had one death each.

**The pause made a report late.** Of twelve short campaigns at `65af94b`, six at a time under a load average of about 80, none broke the order, but one (seed 716822341) showed a death after 10.7 s.
The verdict took 0.5 s. All the job's output stopped with it, while five more faults overlapped. That is what the pause does to a client that has reconnected, as this one may have after a stall of the whole cluster; the record does not say.
Such a client was paused at every later death, however long ago it came back. Now its gateway asks every member twice: whether any earlier connection has closed, and then whether the job's backlog is safe. After that the client is never paused.
One round would not do, since a node that had answered could still write to the old gateway and hear from it that the client is silent.
`AClientThatHasCaughtUpAfterReconnectingHearsOfADeathBeforeTheViewSettles` checks it. A death that is declared before all have answered still pauses the client until a view settles.

## What other workloads found

The campaigns kept passing ([with new seeds too](promise-check.md#new-seeds)), so we changed the load instead of the seed: 25 short scripts with known output,
run side by side under moves, stops, crashes, and drains followed by a kill; and one-line scripts compared with bash. Each test below failed before its fix.

**A drain that returned 0 too soon.** One job of 1,028 lost a child on 24 machines with 0.5% packet loss, where only drained nodes were killed. A drain waited for every
node to *know* of it, and then 150 ms for stragglers; but a child placed just before can be on the wire for longer, as one TCP resend takes 200 ms. We inferred that
from the code, and the simulator then showed it. A view now settles only when what was sent to a draining node has landed, and such a node adopts no stream. Tests:
`Drain.*` in `tests/streams`. *Why the simulator missed it:* it drained nodes and crashed nodes, but never asked whether a crash after a *complete* drain was harmless.

**A group left stopped for ever.** 11 of some 65,000 jobs that stop and continue their children never ended, under crashes. The shell's node died inside its `kill -STOP`. The
stop was then decided after the verdict, in a group that was already orphaned, and so was owed no hang-up. But a signal comes before its sender's death. A stop now
names the sender's node if the sender anchors the group, and is owed the hang-up if that node has died. With a first form of this fix, none of some 72,000 hung. Test: the scenario
`stopper-dies`. *Why the simulator missed it:* its model dates a stop from its arrival, and owes nothing for a kill that never returned. A sender that was killed by a *signal* inside that call did the same, and now exits only once its stop is decided (`stopper-is-killed`). Our first try at that failed, since
a dying parent already told its children that it was gone. A kill of several PIDs does both, and each of the two `DyingStopper` tests fails without its half.

**That fix was itself wrong,** in one schedule of a million. The sender judged "I anchor this group" from its own table, which may not have a child's exit yet, and we took its node's death for its own. So a
group that had long been orphaned was hung up. Now the sender only names the child, and the child decides: if it is alive to get the stop, it anchored the group when the stop was sent. No
node's death comes into it. Test: `stale-anchor`. Still open: a group is left stopped if the sender dies with its node inside the call, together with the anchor or with another process that is the anchor's parent.

**`vsh` exited 0 whatever its script's status,** if the last child ended before the front process had read that status. Under load that was 20 to 40% of Ctrl-Cs at the start of a `sleep`. The simulator has no
front process. Test: in `tests/e2e/test_vsh.py`.

**A writer that never ended.** In `while :; do echo y; done | head`, with the pipe's home lost, `echo` got `EIO` for ever. Such writers count on SIGPIPE, and now get it.
Test: `Failures.AWriterGetsSigpipeWhenTheHomeOfItsPipeDies`. *Why the simulator missed it:* all its writers checked each status.

**Locks that locked nothing.** `flock 9` on a file opened on another node locked the pipe that stands in for it, and succeeded. The file's home now takes the lock, a waiter asks
again every 10 ms, and record locks, which a home cannot hold for a process, give `ENOLCK`. A drain also reopened a locked file elsewhere, without its lock; it now
names it. Tests: e2e `streams`. The simulator has no real programs.

**Input that was read and thrown away.** `{ vp run -c 'read x'; cat; } <file` printed nothing more, since the client read 64 KiB for one line, or for a poll. Only a terminal
is read ahead now. Test: e2e `run`. *Why the simulator missed it:* it never looked at what a job had left of its input.

**SIGTERM in spite of `trap '' INT`,** for a real bash's `&` commands, because bash ignores SIGINT once more in the child. Test: `native/test_hosting.py`.

**Daemons that crashed as they were drained,** five in three minutes, within an hour of the change that caused it. A heartbeat may shrink the node's queues, and a drain order causes a heartbeat
while the queue of packets is being read. The shrinking is now a task of its own. Test: `NodeTest.AHandlerMayAsk...`. *Why the simulator missed it:* only the daemon trims, and no campaign drains.

**A real program that never ran again.** A vfork's child was stopped, asked to move, and continued. The move waited for its exec, and the continue for the end of the move.
Such a move is refused now. One job in some 2,500 under stops and moves; test: `native/test_moves.py`.

Four times a `vp run` called a drained node in the instant that it was killed, and gave 75 with "it may have begun". That is true and documented, but a client could avoid such a node.
One client, early on, hung for 80 s while `vp jobs` and `vp ps` showed nothing of its job. It ran the script that stops its children, on the code before
[orphaned groups were reworked](orphaned-groups.md). We did not see that again. [A hang with the same look](floods.md#three-more-wrong-answers) has since been found and mended.

## Pipes in the kernel

The simulator has none, so [that work](native-pipes.md) was read and then attacked on local clusters, on a shared and busy machine. The three tests are in `native/test_pipes.py`.

**A dying daemon gave its programs a clean end of file.** Linux closes a process's descriptors before it kills its tracees. With the writers elsewhere, the daemon had the only write ends, and after its SIGKILL
299 of 300 readers saw the end and wrote their result to a file. Other tries showed none: the test failed 1 time in 6, and 5 in 5 once it waited for the daemon's file threads to end.
Now a *keeper* process shares the daemon's descriptor table and dies after the programs, which also replaces the sentinel's copies of the listeners. Two options were only reasoned about: handing the sentinel each
end would make every end of file wait for it, and a sentinel that shared the table could not read `/proc` when that was full.

**An end of file before a blocked signal.** A reader that had blocked a group's signal saw the end that it caused, and then nothing in `sigpending`: 3 of 30 with one reader, and most of 20 readers at once.
Such a signal now stops the threads too. One that sleeps in `epoll_wait`, `sigtimedwait` or `semop` is spared unless the program has a signalfd, as its timeout would start again. It could still see the end first, [until those calls kept their deadlines](native-answers.md#stops-that-a-program-could-notice).

**Pipes that used up the descriptors.** They went into the kernel until half were taken, but each end takes another once it is waited for. With a limit of 2,000, 600 pipelines took 1,976, and `>file` got `ENFILE`.
They now stop at a quarter. We lowered the limit, and did not run the 5,000 pipes on one node that the real one would take.

**What found nothing.**

| Tried | Result |
|---|---|
| Numbered records of 256 and 4,096 bytes, every byte checked. Up to five writers and seven readers, shells and programs mixed, under `vsh`, bash and dash; writes up to 1 MB; `writev`; `O_NONBLOCK` set and cleared | 462 jobs, 834,000 records, 45,000 moves, 36 drains, 51 pauses and partitions, 4,100 stops: none lost, repeated, torn or out of order |
| The daemons' descriptors, after three of those runs and after 1,500 pipelines at once | None leaked |
| A home killed, or paused or cut off until its verdict | `vsh`'s `read` fails with `EIO`. After the mend, none of 100 real readers there wrote anything |
| A writer that dies in those ways, with its parent writing to the same pipe after `wait` | The parent's line was the last, in one run of each |
| SIGPIPE, with either end elsewhere | 141 |

In the first run with stops, 24 more jobs failed because our checker took a long write that SIGSTOP had cut short for an error. Plain Linux does the same, and the checker now writes the rest.

**The slower `gzip`** is not a matter of traps. Four at once made 2,412 and 2,414 questions and 66 stops at f466ee0, and 2,416 and 70 or 71 after. Medians of seven were 0.73 and 0.83 s before, and 0.81 and 0.88 s after,
under a changing load. So the difference may be real, and we have not explained it.

## Where the checker was wrong

One worker in twenty says "up" and then exits. If Ctrl-C comes between the two it rightly dies of SIGTERM, and the first checker called that a wrong
status. It happened at the end of a campaign, when Ctrl-C followed the last "up" within milliseconds. That status is now accepted from those workers
alone, and only if they had less than the main job's half second, or a fault was in the way.

A daemon under libfaketime once "died by itself". The library had failed at start-up, because its semaphore went with the `vp` that started the
daemon. That `vp` now waits. And on real machines a report came after 12.9 s. The schedule had failed to restart the etcd member that a full disk had
killed, so the next power loss took etcd's quorum, which the record did not say.

These scripts are now `make faults-scripts`. Two runs of 90 s at `59ace32` gave 1,346 right answers and no wrong one, with 105 nodes drained and killed. On a build from before the crash in a drain was mended,
all of three runs hung, and one had seven wrong answers first.
