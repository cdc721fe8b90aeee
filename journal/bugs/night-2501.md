# night-2501: a shot with `timeout` before its need was not run again after a daemon's stop

It gave 0 with a frame missing.

**Found by** an independent test of the mends to retries.

**Cause.** The attempt at [night-1304](night-1304.md). `timeout` dies of a signal, and so passed no loss on.

**Fix.** That was undone.

**Test.** `frame-under-timeout-is-run-again-after-a-restart`.
