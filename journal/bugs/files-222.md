# files-222: two jobs from one machine both hold one lock

Their frames, on different machines, both got one `flock` in `/tmp`. They also lost rows of a database in WAL mode, which was mended as [files-420](files-420.md).

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Claims for locks ([files-21](files-21.md)) are compared only within a job, at that job's registrar.

**An attempt** gave the jobs that one user began on one machine a common registrar, which compared all their claims. The cases passed. But one job could then hold up another: a stopped process that had only waited for a lock counted as its holder,
and the recall of an idle claim waited for a stalled mount on the other job's machine. We took it out again. `stopped-waiter-keeps-no-other-job-from-a-lock` and `lock-is-free-though-another-jobs-mount-has-stalled` guard against it.

**A second attempt** shared only the claims for databases, for which nobody waits in a kernel. For the others we read the code and found no small remedy. The agent does not advance a stopped process's call, so it cannot say that the wait has ended.
Nor may the daemon just forget a stopped waiter: one that is stopped between its grant and its call would take the lock, with no claim, when it is continued. And a waiter whose file has a home waits there, not in its own call.

**Still open.** Before these claims are shared, a waiter must not count as a holder, and an idle claim must be given up before it is wanted. The case is `two-jobs-take-turns-at-a-lock-in-tmp`.

A user sees: two jobs that were started on one machine can both hold one lock in `/tmp` or on a mount with local locks, and lose updates, with status 0.
