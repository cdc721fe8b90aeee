# night-2103: a job with no `--retry` can resume an earlier job's picture

**Found by** reading, as what the mend of [clients-2200](clients-2200.md) leaves.

**Cause.** It has no folder in which to mark what it found.

**Fix.** Each attempt tells its `need --retry` what it found, so no folder is needed. See [the decision](../receipts.md#whose-checkpoint-it-is).

**Cost.** [night-2701](night-2701.md) now holds for these jobs too.

**Test.** `shot-with-no-retry-does-not-resume-the-old-scenes-picture`.
