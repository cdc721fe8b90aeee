# clients-1203: a retried job's report lacked the frames that were skipped

`vp run --retry 1 shot >report` gave 0 without the lines of the frames that had finished before the script's node failed.

**Found by** an independent test of the clients.

**Cause.** The client cut the file back for the next attempt, which then skipped those frames by their receipts.

**Fix.** Before a need with `-o` runs, it tells the client to keep the file that is its output. The client then cuts nothing back, as with `>>` or `2>&1`.

**Test.** `retried-job-keeps-the-output-of-frames-that-it-skips`.

**Cost.** One round trip to the client for each such output of each such need. The script's own lines can be in the file twice, as in [clients-548](clients-548.md).

**Rejected.** The record's count of finished needs is not exact after a failure, which is just when it would be asked.
