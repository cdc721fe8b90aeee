# night-1101: a next attempt waited only for its own directory's server

After a power cut it failed for a scene on another.

**Found by** reading, as what the mend of [operator-1013](operator-1013.md) leaves.

**Cause.** Nothing remembered which mounts there had been.

**Fix.** The job's plan names those that every machine had, and those of its own machine, which count while that is up. The next attempt waits until some machine has each.

**Cost.** A field in the plan. We do not know which mounts a job uses, so it waits for any of them, but for at most two minutes: one may have been retired.

**Test.** `next-attempt-waits-for-a-late-server-that-is-not-its-directorys`.
