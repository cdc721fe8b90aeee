# promises-20: an append fails if the log's keeper dies just after the opening has reached it

A shared file outlives the node that opened it, and calls wait for the verdict and go on (P106). In seed 610111 of the promise check, real programs on the healthy nodes 1, 4 and 10 each opened one file for appending, wrote a line and closed it, ten times a second.
Node 13 was drained and killed. Each program lost one line, and the job gave 1 with "output to a file was lost with the node that had opened it". The programs ignore a failed write, so the judge saw a skipped step and named P1.
Unlike in [promises-1](promises-1.md), the line is not in the log, and nothing was in doubt.

The fix of [moves-50](moves-50.md) brought it to real programs, whose openings now go to the log's keeper. The cause is from reading, and was not traced.
`Handover::conclude` lets the old home depart as soon as the keeper has adopted the opening, and the old home keeps no record. The keeper appoints a deputy only when it hears of that departure.
If it dies in between, `Arbiter::decide` has no candidate and rules the stream lost. The old home could keep the record that it offered, as the first deputy's copy.

**Still open.** The case `frames-append-to-a-log-whose-keeper-dies` failed three times of three on ff86d24. Its control passes, and so does the case on 513b4df.

A user sees: if the node that keeps a shared log is lost just as a frame on another machine opens that log, the frame's first write gives an I/O error, its line is missing, and the job fails.
