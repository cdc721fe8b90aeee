# clients-1402: `vp run --retry shot >table` can repeat a lost attempt's lines, if the shot uses `need -o`

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1203](clients-1203.md). Such a need stops the file from being cut back, even if it has finished nothing.

**Open.** No fix has been tried. It is shown by `retried-need-writes-the-clients-file-once`.
