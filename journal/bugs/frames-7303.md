# frames-7303: a running frame with no attempts cannot be requeued

A script starts `need --name a render &` in its own loop, with neither `--retry` nor `--hold`. `vp requeue J a` gives 1, and names those options and `--each`. The frame runs on.

**Found by** a [trial as a studio](../studio-trial.md).

**Cause.** Such a need becomes its command, so nothing is left that could run it again.

**Open.** [Both ways to mend it](../shot-status.md#requeueing-a-frame-that-has-no-attempts) change what released scripts see, or keep a script's state for every running frame.

**Tests.** `running-frame-with-no-retry-is-requeued` shows it, and `frames-with-no-retry-can-be-skipped` holds the refusal.
