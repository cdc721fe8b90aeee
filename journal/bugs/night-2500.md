# night-2500: a shot that waited for each PID was not run again after a daemon's stop

It gave 0 with a frame missing.

**Found by** an independent test of the mends to retries.

**Cause.** The attempt at [night-1304](night-1304.md). `wait PID` and `wait -n` counted as a look at the status.

**Fix.** That was undone.

**Test.** `shot-that-waits-for-each-pid-is-run-again-after-a-restart`.
