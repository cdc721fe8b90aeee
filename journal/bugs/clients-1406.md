# clients-1406: a bash script with a byte-order mark and options on its `#!` line is sourced, so one that tests for that does nothing and gives 0

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1214](clients-1214.md). It is run by `.`, to keep bash from calling the mark as a command.

**Open.** No fix has been tried. It is shown by `bash-script-with-a-byte-order-mark-is-run-and-not-sourced`.
