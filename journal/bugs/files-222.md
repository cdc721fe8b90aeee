# files-222: two jobs from one machine both held one lock

Their frames, on different machines, both got one `flock` in `/tmp`. They also lost rows of a database in WAL mode, which was mended as [files-420](files-420.md).

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Claims for locks ([files-21](files-21.md)) were compared only within a job, at that job's registrar.

**An attempt** gave the jobs that one user began on one machine a common registrar, which compared all their claims. The cases passed. But one job could then hold up another: a stopped process that had only waited for a lock counted as its holder,
and the recall of an idle claim waited for a stalled mount on the other job's machine. We took it out again. `stopped-waiter-keeps-no-other-job-from-a-lock` and `lock-is-free-though-another-jobs-mount-has-stalled` guard against it.

**A second attempt** shared only the claims for databases, for which nobody waits in a kernel. For the others we read the code and found no small remedy. The agent does not advance a stopped process's call, so it cannot say that the wait has ended.
Nor may the daemon just forget a stopped waiter: one that is stopped between its grant and its call would take the lock, with no claim, when it is continued. And a waiter whose file has a home waits there, not in its own call.

**Fix.** All claims of the jobs that one user began on one machine are compared, at that machine's first node. Three changes keep one job from holding up another.

- When a stop has taken a waiter out of its kernel, its agent says so at once, and it no longer counts as a holder. It claims the lock again when it is continued.
- A waiter whose file has a home waits there with no claim. When it has the lock it claims that again, and lets go if another machine has come in between.
  At first it claimed anew for each try, and about one stop in eight caught it with a claim.
- When another job wants a claim on a shared path, the holder's agent is asked first, which looks only at its own descriptors and at its count of ranges ([files-459](files-459.md)). The mount is asked only if the job may really have the lock.

`F_GETLK` gives 0 as the PID of another job's holder, as it does on one machine.

**Tests.** `two-jobs-take-turns-at-a-lock-in-tmp`, `scripts-of-two-jobs-take-turns-at-a-lock` and `two-jobs-take-turns-at-locks-on-a-file-server`. `stopped-scripts-wait-for-a-lock-holds-up-no-other-job` and `stopped-jobs-many-waiters-keep-no-other-job-from-a-lock` join the two guards. The fix caused [files-502](files-502.md) and [files-503](files-503.md), which were mended.

**Cost.** Such jobs now wait for each other, as on Linux, also at a lock in `/tmp` that was meant for each machine's own device or helper. Nothing but the lock is shared: a job that finds it taken does not find the other job's socket or files on another machine.
Locks in `/run`, outside `/run/lock`, remain each machine's own. The messages about claims have changed, and so has the agent's question.

**Limits.** Jobs of different users, or from different machines, are not compared, for the reasons in [files-420](files-420.md). [files-456](files-456.md) and [files-457](files-457.md) now apply among such jobs too.
A process that is stopped in the instant between a grant and its call counts as the holder, as if it had got the lock first.

**Left open at first** for those jobs, as an independent reader pointed out. No fix was built for them. The case is `two-users-take-turns-at-a-lock-in-tmp`.

A user saw: jobs of two users, or from two machines, can both hold one lock in `/tmp` or on a mount with local locks, and lose updates, with status 0.

**Ended: mended in `/tmp`, and refused aloud on a mount with local locks.** [One `/tmp`](../one-tmp.md) is one file system, whose server keeps the locks. Elsewhere such a lock gives `ENOLCK` and fails the job.

**Open.** On a mount with `nolock` or `local_lock`, jobs cannot take turns at a lock: each is refused, and fails.
The case `two-jobs-take-turns-on-a-mount-with-local-locks` asks for the right result, and is expected to fail.
