# core-2208: after a power cut, a job waited for a SIGCONT that it had had

**Found by** an independent test of the core.

**Cause.** Since [promises-1001](promises-1001.md), the first process's node records a stop or a continuation, and nobody waited for that.

**Fix.** For a detached job with retries, `vp kill` then waits until the store has all that the coordinators have heard of the job, and gives 75 after 30 s.

**Test.** `confirmed-continuation-of-a-job-outlasts-a-power-cut`.

**Cost.** Such a call waits for a write to etcd.

**Left,** by reading. If the first process's node reaches the caller's but no coordinator, and is lost before its news gets round, the call has still succeeded too soon.
