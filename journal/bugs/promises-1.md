# promises-1: an append fails if its log's node is lost just as it is made

The contract says that a shared file outlives the node that opened it, and that calls wait for the verdict and go on (P106). It allows `EIO` only if accepted bytes or a lock were lost.
Seed 520201 of `make faults-work` had nine logs whose node died. In one an `echo` gave `EIO` and the job failed, although all 120 lines were in the file. Seed 520102 of the promise check met it twice.

**Found by** `make faults-work` and [the promise check](../promise-runs.md).

The fix of [streams-8](streams-8.md) causes it. An heir that finds the bytes of a begun append in the file cannot tell whose they are, and fails the write where it used to presume it made.
That fix stays, since the old bug lost a line with status 0.

Nothing that the home does can remove the doubt. Its append and any record of it are two acts, it may die between them, and the file then looks just as if a stranger had appended the same line.
A write at a recorded offset could be made twice, but would overwrite a stranger's append even on one machine's own disk. A mark in the file would be seen by its readers.
What would work is that the writer's own node makes the append, in a turn that the keeper gives it, so that whoever is in doubt is dead. That needs an opening on each writer's node, and cannot serve while a real program at the keeper has the descriptor.

**Still open.** That was designed, and not built. The case `append-succeeds-though-its-logs-node-falls-silent` fails, and its control passes. It passes on 6dfbdea, which is from before that fix.
`shared_logs_survive` in `tests/faults/work/verdicts.py` and two tests of `Recovery` excuse this failure, so only the case shows it.

A user sees: if the node where a log was opened is lost just as a line is appended, that write gives an I/O error and the job fails, although the line is in the log.

**Now a stated limit,** which is no fix. An append in doubt gives `EIO`, which is the honest answer. The case `append-in-doubt-is-made-at-most-once-and-fails-the-job` asserts what is promised, in place of `append-succeeds-though-its-logs-node-falls-silent`.

**The argument, checked.** It holds for any design in which the home appends. In one run the home appends the line and dies. In another it dies first, and a process outside the farm appends the same line. The survivors see the same, and must repeat the write in only one of them.
It does not show that no fix exists, since the writer's own node could append in turns. That has still not been built.

**Open.** If the node that opened a log is lost just as a line is appended, the write gives an I/O error and the job fails, though the line may be there.
The case `append-succeeds-though-its-logs-node-falls-silent` asks for the right result, and is expected to fail.
