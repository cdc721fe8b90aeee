# clients-1203: a retried job's report lacked the frames that were skipped

`vp run --retry 1 shot >report` gave 0 without the lines of the frames that had finished before the script's node failed.

**Found by** an independent test of the clients.

**Cause.** The client cut the file back for the next attempt, which then skipped those frames by their receipts.

**Fix.** Once a need with `-o` that had the file as its output has finished, the client cuts nothing back, as with `>>` or `2>&1`. It learns that from [the job's record](clients-1402.md).

**Test.** `retried-job-keeps-the-output-of-frames-that-it-skips`.

**Cost.** The script's own lines can be in the file twice: [clients-2101](clients-2101.md).

**Rejected.** The record's count of finished needs is not exact after a failure, which is just when it would be asked.
