# streams-110: a shared file is lost when its node and its deputy die together

In seed 620102 of the promise check one appended line was lost, with `EIO` and a notice. Its writer was leaving node 4 as that node and three others were killed within 0.8 s.
The logs do not name a file's home, so that run could not be traced. But the case gives the same notice, and this is the likely cause.

**Found by** [the promise check](../promise-runs.md).

Only the first holder on another machine is a file's deputy. If it dies with the home, `Arbiter::decide` has no candidate, and the other holders lose the file, although its path still leads to it.

**Still open.** No fix was built. A holder without the record knows neither the offset nor which appends were begun. To make every holder a deputy would have each call wait for all of them, and any silent one would hold up the rest.
A log that is only appended to could be opened afresh if no write was unanswered, but its holders do not know its path. The case is `log-outlives-its-node-and-its-deputy`.

A user sees: if the node that opened a shared file and the next one that got it fail together, writes to it from other nodes fail with `EIO`, and `vp run` says that output was lost.

**Now a stated limit,** which is no fix. An open file outlives one failure at a time. The job fails, and says why. The case `log-that-loses-its-node-and-its-deputy-fails-the-job` asserts what is promised, in place of `log-outlives-its-node-and-its-deputy`.

**Mended for a log that is only appended to.** Every holder beyond the deputies is a *reserve*: it gets the record once, and nothing waits for it. The arbiter prefers a deputy.
A reserve that inherits takes every unanswered append for begun, and looks for it beyond the size that it was told. Reserves are dismissed when the file is locked, removed, or ceases to append.
The tests are `log-outlives-its-node-and-its-deputy` and `Recovery.EveryAppendIsInTheLogOnceThoughItsHomeAndItsDeputyDieTogether`. `models/stream.pml` has not been changed.

**Cost.** Two messages for each further node that holds a log.

**Open,** with the case `list-outlives-its-node-and-its-deputy`. A file with an offset is still lost with its home and its deputies, since only they knew the offset. Any fixed number of copies can fail together, and to make all holders copies would have each call wait for all.
A reserve's record is old, so an unanswered append [is in doubt](promises-1.md) if the same line was written at any time since, and the log is lost if it has grown by 64 MiB and has such an append.
