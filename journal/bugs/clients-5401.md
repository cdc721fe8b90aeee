# clients-5401: a side output that is written under a record lock is emptied by a resume

Found by an independent test of the fixes to the clients. **Open.**

A `need -o` that takes a record lock on a file opened with `3>depth`, and then writes to it, is skipped in a later attempt, which empties the file and gives 0. On a farm this takes an OFD lock. On one machine, `fchmod`, `futimens`, `fallocate` or `fsetxattr` before the write does it too.

**Cause.** `StandIn::act(VisitHome)` (`src/native/host/calls.cc:207`) lends the real descriptor and notes no use. On a farm only the calls of `take_log_back` happen to count, and an OFD lock skips those (`src/native/calls/file_locks.cc:262`).

**Fix.** The loan of a side file's real descriptor counts as its use. So a frame that only takes a record lock on one is rendered again, on one machine too: [clients-4801](clients-4801.md).

**Test.** `side-output-under-a-record-lock-survives-a-resume`.
