# clients-1402: `vp run --retry shot >table` can repeat a lost attempt's lines, if the shot uses `need -o`

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1203](clients-1203.md). Such a need stops the file from being cut back, even if it has finished nothing.

**Fix.** A need no longer calls the client. Before a node makes the receipt of one whose output is the client's file, it has the job's record say so, and the client reads that before it cuts anything back.

**Test.** `retried-need-writes-the-clients-file-once`.

**Cost.** A new stored field. The first such frame on each node waits for the coordinators as it ends.

**Rejected.** A mark among the receipts would have to be read by the client's node, which may not have that folder.
