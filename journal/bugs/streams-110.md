# streams-110: a shared file is lost when its node and its deputy die together

In seed 620102 of the promise check one appended line was lost, with `EIO` and a notice. Its writer was leaving node 4 as that node and three others were killed within 0.8 s.
The logs do not name a file's home, so that run could not be traced. But the case gives the same notice, and this is the likely cause.

**Found by** [the promise check](../promise-runs.md).

Only the first holder on another machine is a file's deputy. If it dies with the home, `Arbiter::decide` has no candidate, and the other holders lose the file, although its path still leads to it.

**Still open.** No fix was built. A holder without the record knows neither the offset nor which appends were begun. To make every holder a deputy would have each call wait for all of them, and any silent one would hold up the rest.
A log that is only appended to could be opened afresh if no write was unanswered, but its holders do not know its path. The case is `log-outlives-its-node-and-its-deputy`.

A user sees: if the node that opened a shared file and the next one that got it fail together, writes to it from other nodes fail with `EIO`, and `vp run` says that output was lost.

**Now a stated limit,** which is no fix. An open file outlives one failure at a time. The job fails, and says why. The case `log-that-loses-its-node-and-its-deputy-fails-the-job` asserts what is promised, in place of `log-outlives-its-node-and-its-deputy`.

**Open.** If the node that opened a shared file and the next that got it fail together, other nodes' writes to it fail, and their lines are lost.
The case `log-outlives-its-node-and-its-deputy` asks for the right result, and is expected to fail.
