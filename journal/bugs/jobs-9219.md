# jobs-9219: `vp requeue` passed over parked and evicted frames

They went on with the old texture, and the job gave 0.

**Found by** an independent test of frames and retries.

**Cause.** No order went to a need that was listed as queued.

**Fix.** It goes to each that has begun before, and in a job's later attempt to all.

**Cost.** In a later attempt, a queued frame with `--retry` that is requeued counts one attempt more.

**Test.** `requeue-starts-a-parked-frame-afresh`.
