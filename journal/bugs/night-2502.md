# night-2502: a shot whose `main` was tested was not run again after a daemon's stop

It gave 0 with a frame missing.

**Found by** an independent test of the mends to retries.

**Cause.** The attempt at [night-1304](night-1304.md). Every command inside a tested function counted as tested.

**Fix.** That was undone.

**Test.** `shot-whose-main-is-tested-is-run-again-after-a-restart`.
