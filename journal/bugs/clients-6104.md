# clients-6104: a side file is written thirty times more slowly

Found by an independent test of the clients.

In a job that can be tried again, a file opened with `3>` is written about thirty times more slowly than in 0.3.0 by a `need -o`, and by the script's later commands on that node.

**Cause.** `watch_side_streams` (`src/shell/deed.cc:148`) marks the description that the script shares, for good. `JobAgent::lend` and `FetchFile` (`src/native/host/calls.cc:225`) then never lend the real descriptor, even once the use has been noted, or to a process under no need.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `frame-writes-its-side-file-quickly`, `script-writes-its-own-file-quickly-after-a-need`.
