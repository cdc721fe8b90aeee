# room-72: a need that ends as its node dies can be counted wrongly

A need's node tells the parent of its end, and tells the coordinators apart from that. If it dies with only one of the two sent, the count in `vp jobs` and the list of `vp failures` differ from what `wait` gave.
The script's own statuses are right.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Left open at first.** One fix was built as a trial. Each node noted the statuses that its processes were given for their children, and told the coordinators of them at each death. These waited 300 ms before they wrote a dead node's account, and corrected it.
In the test below it misstated none of 800 runs. It was not kept, since it is not yet sound: its notes had no bound, it adds work to every exit and a message for every job on every node at each death, and it does nothing for an orphan or if the parent's node dies too.
By reading, it also cannot take back a `done` that was written before the verdict, since counts only rise; no run staged that. A need would have to be marked in its exit report, and be counted only once its parent has acknowledged that.
Two forms of that were thought through, and not built. If the need's node counts it at the acknowledgement, the count races with the job's end, so `vp jobs` could be short with no fault at all.
If the parent's node counts it, the same window opens at that node's death, and a need can then be counted twice. A record of each attempt by its PID, which can be corrected, would close both.

**Then said, and not mended.** Whoever counts can die between the status and the count, unless `wait` itself waits for etcd, and processes are promised to run on without that. So `vp jobs` has a field `exact`,
and `vp top` and the web page mark the counts. The numbers stay numbers, since scripts read them after every failure. A job's counts are not exact if any of these holds:

- A node has died whose share was not closed. A node closes its share when it holds nothing of the job's and is draining, or has heard that the job has ended. Reports arrive in order, so all before that have come.
- Node failure has killed any of its processes, or may have.
- No coordinator answers, or the job has ended and a share is still open. A listing waits up to 315 ms for that, so `vp wait --json` says `exact` when nothing has failed.

A node can die before any report of its own has arrived. So the node where a need was queued names each node that grants it room, and tells of itself before it first asks the matcher.
`Progress.CountsThatDifferFromWhatTheParentSawAreNeverGivenAsExact` kills nodes as needs end. The first version failed it in 8 of 120 runs, by listing an ended job before the verdict.
`Progress.TheCountsStayExactIfANodeGoesAfterADrainOrAfterTheJob` guards the other side.

By reading, one gap is left, which no run has staged. A subshell would have to run a need on its own node, and end, on a node from which no report of that job has reached the origin or any coordinator but the matcher's, although its exit has reached its parent.
That node and the matcher's would then both have to die.

## Mended

The promise check then met a sibling. A frame finished as a partition cut its node off, its `need --retry` was told of node failure and ran it again, and `vp frames` listed two successes, both exact.

**What the parent was told now stands.** Each node notes, for each other node, the last needs that it sent there and the last statuses of needs that came from there (`history::Informant`): at most 1,024 of each, over 30 s.
A dead node adds no more, so its last notes are there at its verdict, however late that is. The coordinators are then sent those, with each need that a parent is told it has lost. Until a node dies no message is added, and an exit's report has one more flag.

| The trial's fault | Now |
|---|---|
| Notes had no bound, and every job on every node sent a message | They are bounded for each node. Only a node that had needs on the dead one sends anything |
| A `done` on the record could not be taken back | The reported tallies still only rise. A dead node's corrected share lies beside them, and the copy that knows of more ends wins (`models/testimony.pml`) |
| A need could be counted twice | A share names each need that has ended in it, in 12 bytes, until its job is forgotten. So a correction can be repeated, and "never reported" differs from "forgotten" |

In the history an attempt is now known by its PID and the time at which it was queued, since its parent's node does not know when it started. A loss that the parent was told of outranks every other account.
That rank is in the file, as `written_off`: a scribe that is cut off may write a success of which no other node ever hears.

**What is left.** If the parent's node dies too, or the need was an orphan, nobody has had another answer, and nobody can know. The job's `exact` is false after any failure, for that reason.
A job can also end before the verdict, if the dead node's last statuses all arrived. Its counts are then short, and not exact, until that verdict.

**Tests.** `Progress.CountsThatDiffer...` accepted any count that was marked. `Progress.CountsAndHistoryAreWhatTheParentSaw...` stage the same deaths, and busy nodes that crash or are cut off, and require every count and row to be what `wait` gave.
`History.HasEachAttemptAsItsParentSawIt...` has lost its excuses.
The busy test found one more fault. A node's news for the history was lazy, and missed its packet whenever the report of the counts had been posted first, so a death could part the two.
On seven real nodes that were killed, paused and cut off under delay and loss, 14 jobs of 48 had differed from what `wait` gave. Now none of 48 does once the verdict has come, in 40,376 frames.

**Tried by someone who did not write the mend.** Loops of short frames ran on seven real nodes, while one or two nodes at a time were killed, paused or cut off, often under delay or loss.
Each frame's status from `wait` was compared with `vp frames`, `vp failures` and `vp jobs`. The parents were `vsh`, bash and Python, with retries, timeouts and late waits.
Before the mend, 14 jobs of 48 still differed 4 s after their end, and one listed two successes of a frame. After it none of 64 did, with 12,543 frames and more kinds, such as frames that move.
One job's count was short for a moment, and was marked as not exact. The script's own node was never struck in these runs, and no job was looked at again after later failures.
[The promise check](../promise-runs.md#for-version-030) then found three jobs whose counts were wrong and marked as exact.
