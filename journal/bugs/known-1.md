# known-1: a frame that could not read its stdin got a receipt

Found by an independent test of the known limits. Python and Perl take EBADF for the end of the file, so `need -o picture python3 - <<END` left yesterday's picture, with a receipt.

**Cause.** The command was trusted to fail. Also, the wait for a tick of a file's clock was left out if the file seemed over ten minutes old, as all do if the server's clock is behind.

**Fix.** As for [night-1003](night-1003.md). The tick is now always waited for. No test has a server with a slow clock.

**Cost.** 11 ms for each need with old inputs, or 2 s where times are in whole seconds.

**Tests.** `frame-that-could-not-read-its-stdin-is-not-skipped-as-finished`.
