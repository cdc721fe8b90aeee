# core-2200: a rolling restart counted a finished job's frames twice

Found by an independent check of a record against the promises. Release 0.3.0 does not have it.

A job that had ended with 10 done and 1 failed, exact, got 15 and 2. `vp frames` and `vp usage` then failed for good.

**Cause.** A coordinator that had forgotten the job heard of it again, from one that was seated later. It took each host of which it had no share for one that had died before its first report, and added the parents' testimony to the record.

**Fix.** Counts that were closed without doubt are final.

**Test.** `finished-jobs-counts-outlast-a-rolling-restart`.

**Cost.** None.
