# core-2208: after a power cut, a job waits for a SIGCONT that it had while etcd was stalled

Found by an independent test of the core. Release 0.3.0 passes.

**Cause.** Since [promises-1001](promises-1001.md), the first process's node records a stop or a continuation, and nobody waits for that.

**Tried.** [Waiting for the store](../paths/core-2208-stop-awaits-the-store.patch) mends this and [core-2207](core-2207.md). But clients send their signals in turn, so in any outage of etcd it held up the next ones: [clients-2901](clients-2901.md).
A mend must confirm the delivery and the record separately.

**Fix.** `vp kill` delivers to all its targets, and then asks separately that the job's record be stored. It gives 75 if that takes over 10 s. No signal waits for the store, and nor does Ctrl-Z.

**Cost.** `vp kill -s STOP --job` of a job with a retry left takes a write to etcd longer. While no coordinator answers, it gives 75 for any job.

**Test.** `confirmed-continuation-of-a-job-outlasts-a-power-cut`.
