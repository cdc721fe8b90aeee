# core-61: a notice could die with its node, and leave a job with status 0

A process that had caused a notice could exit, or move away, and its node die before any coordinator had heard. The job then ended with 0 and no word.

Until a notice is stored, it now goes with each exit report and each move of the job's processes from that node, and the receiving node submits it too. Nothing waits for the store.
`ANoticeLeavesItsNodeWithTheJobsProcess` in `tests/ledger` checks the move; no test stages the exit. The two messages have grown by a byte.

**Still open.** The coordinators keep the list of nodes with orphans in memory, so an orphan that dies together with all of them is not named. The case is
`orphan-lost-with-all-coordinators-is-told-of`. Storing the list would cost a write to etcd whenever a job's first orphan appears on a node; that has not been tried.
A node that dies within moments of an orphan's exit may also be blamed for it, which has not been staged.

A user sees: if an orphan's node crashes together with every coordinator, `vp run` does not say that node failure killed one of the job's processes.
