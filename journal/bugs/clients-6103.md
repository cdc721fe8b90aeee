# clients-6103: a resumed shot waits for ever for frames that report on a FIFO

Found by an independent test of the clients.

A script that reads its frames' results from a FIFO opened with `3<>` hangs in a later attempt, since each `need -o` that wrote there is skipped.

**Cause.** `is_side_pipe` (`src/shell/deed.cc:133`) takes any FIFO that is open both ways for a job server, even if the need only writes to it.

**Fix.** A FIFO that is open both ways is watched like any other, unless `MAKEFLAGS` names it. A need that has used it gets no receipt.

**Test.** `resumed-shot-whose-frames-report-on-a-fifo-ends`.
