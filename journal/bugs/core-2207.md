# core-2207: a job whose stop had succeeded is run again

Found by an independent test of the core.

The user's node had the script, and had just been cut off.

**Cause.** `vp kill -s STOP --job` gives up on the job's record after a second, and reports only that the signal was delivered.

**Tried.** See [core-2208](core-2208.md).

**Fix.** `vp kill` delivers to all its targets, and then asks separately that the job's record be stored. It gives 75 if that takes over 10 s. No signal waits for the store, and nor does Ctrl-Z.

**Cost.** `vp kill -s STOP --job` of a job with a retry left takes a write to etcd longer. While no coordinator answers, it gives 75 for any job.

**Test.** `confirmed-stop-of-a-job-outlasts-its-nodes-loss`.
