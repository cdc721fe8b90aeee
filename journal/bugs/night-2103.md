# night-2103: a job with no `--retry` can resume an earlier job's picture

**Found by** reading, as what the mend of [clients-2200](clients-2200.md) leaves.

**Cause.** It has no folder in which to mark what it found.

**Open.** No fix has been tried. It is shown by `shot-with-no-retry-does-not-resume-the-old-scenes-picture`.
