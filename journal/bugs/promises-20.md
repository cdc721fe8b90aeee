# promises-20: an append fails if the log's keeper dies just after the opening has reached it

A shared file outlives the node that opened it, and calls wait for the verdict and go on (P106). In seed 610111 of the promise check, real programs on the healthy nodes 1, 4 and 10 each opened one file for appending, wrote a line and closed it, ten times a second.
Node 13 was drained and killed. Each program lost one line, and the job gave 1 with "output to a file was lost with the node that had opened it". The programs ignore a failed write, so the judge saw a skipped step and named P1.
Unlike in [promises-1](promises-1.md), the line is not in the log, and nothing was in doubt.

**Found by** [the promise check](../promise-runs.md).

The fix of [moves-50](moves-50.md) brought it to real programs, whose openings now go to the log's keeper.
`Handover::conclude` let the old home depart as soon as the keeper had adopted the opening, and the old home kept no record. The keeper appointed a deputy only when it heard of that departure.
If it died in between, `Arbiter::decide` had no candidate and ruled the stream lost.

A former home that holds the log is now its deputy from the start, with the record that it offered. The keeper answers no call before that deputy has a later one.

Tests: the cases `frames-append-to-a-log-whose-keeper-dies` and `log-outlives-a-keeper-that-has-just-taken-it`. Cost: one more flag in the answer to an offer.
