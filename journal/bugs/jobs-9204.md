# jobs-9204: a resumed job had no copy of its script

An edit while it ran cut its script short, and an attempt after a failure ran the edited file. Both gave 0.

**Found by** an independent test of frames and retries.

**Cause.** A resume dropped the copy, and nothing made a new one.

**Fix.** The resumed attempt's prologue copies the file beside the receipts, and puts the copy's name on the record. `vp resume` returns only then.

**Cost.** `vp resume` of a script waits for the attempt's first shell and one more write.

**Test.** `resumed-job-does-not-see-its-script-rewritten`, `attempt-after-a-resume-and-a-failure-runs-the-same-script`.
