# night-2503: a shot in bash that ignored a loss was not run again after a daemon's stop

It gave 0 with a frame missing.

**Found by** an independent test of the mends to retries.

**Cause.** The attempt at [night-1304](night-1304.md). A real program counted as having looked at all but its `&` commands.

**Fix.** That was undone.

**Test.** `bash-shot-that-ignores-a-loss-is-run-again-after-a-restart`.
