# clients-1406: a bash script with a byte-order mark and options on its `#!` line is sourced, so one that tests for that does nothing and gives 0

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1214](clients-1214.md). It is run by `.`, to keep bash from calling the mark as a command.

**Fix.** Bash runs the script in the usual way. It gets the function from a `BASH_ENV` on a descriptor, which then closes itself and makes way for the user's own.

**Tests.** `bash-script-with-a-byte-order-mark-is-run-and-not-sourced`, and `bash-script-with-a-byte-order-mark-keeps-its-surroundings`.

**Cost.** Such a script starts bash twice.

**Rejected.** Bash imports no function with a slash in its name from the environment.
