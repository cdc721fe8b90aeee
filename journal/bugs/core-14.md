# core-14: a job's first process was reported dead after 25 s (also membership-10)

While unrelated nodes failed, one every 3 s, no view settled, and the loss of a first process was looked for only in a settled view.

**Found by** an independent review of version 0.2.0 (f0d7619).

If a view has not settled after 500 ms, the first coordinator now asks every member which first processes it has, expects, or has a status for. A member that has answered agrees to no move of those until the search is over.
So the search needs each member's answer only once, and a silent member holds it up only until its own verdict. The coordinators are then asked again, since a member that died may have told one of them a status.
What nobody has claimed is recorded as killed by node failure. We chose this over telling the coordinators of each move, which would have cost every detached start a round trip.

The cases are `first-process-is-reported-dead-amid-other-failures` and `lost-job-is-reported-in-10-s-while-other-machines-fail`. `ALostLeaderIsReportedInTimeWhileOneNodeAfterAnotherFails` in `tests/ledger` adds moves, exits
and a coordinator's death. A search costs three messages a node, and may delay a first process's move by one verdict.

**The job's end.** That left `vp run` and `vp wait` waiting until the failures paused, since a job's end, and the return of a signal to it, needed a settled view (K46).

But no process leaves a node before the tracker has that node's claim, so a node set is whole unless one of its own nodes has died. The tracker now answers at once in that case.
Otherwise it holds a muster after 500 ms. Each member answers once, when it has recovered by itself, and then no process of the dead node can be anywhere unknown. A tracker that stands in for a dead origin
keeps its records for as long as it skips no view, and needs two musters: a node that died without answering the first may have passed a process on. The first coordinator ends a job that has a status and an empty set.

The cases are `wait-for-a-lost-job-returns-in-10-s-while-other-machines-fail` and `ctrl-c-returns-while-other-machines-fail`. `tests/ledger` has `JobsEndWhileOneNodeAfterAnotherFails` and `NoJobThatKeepsMoving...`.
`models/wave.pml` checks the early answer. It has only one crash, so the musters are checked by the simulator, whose random runs now include a trickle of crashes.

**Cost.** A muster is two messages for each member, again every 100 ms while that one is recovering, from each tracker with a question that has waited 500 ms. `AskNodeSet` has grown by a byte.

**What still takes time.** A job that was lost with its origin is told of within 10 s, but may end up to one verdict later. Listings give 75 and no room is granted until the failures pause,
and a process that waits for a lost stream, or a move that was bound for the dead node, holds its job until then. Those cost time, and no answer is wrong.
