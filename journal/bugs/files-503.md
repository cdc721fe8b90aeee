# files-503: a job never got a lock that another job's workers passed among themselves

They were on another machine, and `flock -w 10` gave 1.

**Found by** an independent attempt to break the fix of [files-222](files-222.md), which caused it among jobs. Within a job it was older.

**Cause.** A claim let in every new waiter of its own node, so no recall found it idle.

**Fix.** Once another machine has waited for a write lock for half a second, new waiters at the holder's node are told that it is elsewhere, until the claim has been given up.
A call that does not wait is never refused for this. Nor is a caller that may hold a lock in that file already.

**Test.** `job-gets-its-turn-at-a-lock-that-another-jobs-workers-share`.

**Cost.** A busy lock changes machines about twice a second, and lies idle for a moment each time. `Sought` and `ClaimLock` have a new field.

**Left open at first.** An independent attack found that a waiter whose descriptor appends takes no turns, since it may hold the lock already. No fix was built. This came with [files-222](files-222.md), which we keep, since such jobs used to hold the lock together.
The case is `job-gets-its-turn-at-a-lock-on-a-log-that-another-jobs-workers-share`.

A user saw: on a mount with local locks, a job may never get the `flock` of a log that it has opened with `>>`, while another job's workers pass that lock among themselves.

**Ended: refused aloud.** The emulation of locks is gone ([why](../one-tmp.md#locks)). A lock on a mount that keeps locks local gives `ENOLCK` and fails the job, which `lock-on-a-mount-with-local-locks-fails-aloud` shows. Its own case now runs with locks at the server, and passes.

**A chance failure.** The case with a log later failed in about one run of five. The imitation of NFS woke its own mount's waiters at a release, while other machines' polled.
All poll now, and the wait fell from over 4 s in 7 runs of 12 to at most 0.8 s. The case is unchanged. We have not timed this on real NFS.

**Open.** On a mount with `nolock` or `local_lock`, `flock` on a shared log is refused, and the job fails.
The case `job-gets-its-turn-at-a-busy-log-on-a-mount-with-local-locks` asks for the right result, and is expected to fail.
