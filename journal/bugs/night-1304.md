# night-1304: a script that has handled a stopped daemon's loss is run again all the same

A script that has handled a stopped daemon's loss is run again all the same.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. balance/deadline.cc `note_loss`, `JobRecord::is_lost`. docs/retries.md now describes it.

**Open.** No fix has been tried. It is shown by `finished-job-is-not-run-again-for-a-loss-that-it-handled`.
