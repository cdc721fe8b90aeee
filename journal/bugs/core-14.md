# core-14: a job's first process was reported dead after 25 s (also membership-10)

While unrelated nodes failed, one every 3 s, no view settled, and the loss of a first process was looked for only in a settled view.

If a view has not settled after 500 ms, the first coordinator now asks every member which first processes it has, expects, or has a status for. A member that has answered agrees to no move of those until the search is over.
So the search needs each member's answer only once, and a silent member holds it up only until its own verdict. The coordinators are then asked again, since a member that died may have told one of them a status.
What nobody has claimed is recorded as killed by node failure. We chose this over telling the coordinators of each move, which would have cost every detached start a round trip.

The cases are `first-process-is-reported-dead-amid-other-failures` and `lost-job-is-reported-in-10-s-while-other-machines-fail`. `ALostLeaderIsReportedInTimeWhileOneNodeAfterAnotherFails` in `tests/ledger` adds moves, exits
and a coordinator's death. A search costs three messages a node, and may delay a first process's move by one verdict.

**Still open.** `vp run` says in time that the first process was killed, but the job's end still needs a settled view. So `vp run` and `vp wait` return only when the failures pause.

The case for that is `wait-for-a-lost-job-returns-in-10-s-while-other-machines-fail`, where `vp wait` returned after 22 s. Only the job's tracker knows that no process
is left, and it answers only in a settled view.

A user sees: while machines keep failing every few seconds, `vp run` says in time that node failure killed the job's first process, but it and `vp wait` return only when the failures pause.
