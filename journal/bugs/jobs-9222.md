# jobs-9222: `vp skip` hung while the job was stopped

And a requeued frame was counted as failed meanwhile.

**Found by** an independent test of frames and retries.

**Cause.** A stopped need did not act on its order, and a stopped `need --each` makes no replacement.

**Fix.** A need carries out a skip while it is stopped. A requeued frame is listed as queued.

**Cost.** None.

**Test.** `frames-of-a-stopped-shot-can-be-skipped-and-requeued`.
