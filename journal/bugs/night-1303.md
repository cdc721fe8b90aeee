# night-1303: an edited frame does not resume its own new checkpoints

An edited frame does not resume its own new checkpoints.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. `Waiter::may_resume` + files/receipts.cc `stamp_run`: the old run's name stays in the folders for ever.

**Open.** No fix has been tried. It is shown by `edited-frame-resumes-its-own-checkpoint`.
