# clients-4101: `timeout` hides a lost need

Found by an independent test of the clients.

A job that never waits for `timeout 3600 need render &` gives 0 if that need is lost.

**Cause.** `timeout` ends by raising the signal that killed its child. `loss_passed_on_by` takes any killed process to have been given up, even one that killed itself.

**Fix.** A process that dies of its own SIGKILL, and that nobody else had told to end, passes on the losses that it has heard of. A lost child seems to have died of SIGKILL, so no other signal need count.

**Cost.** A script that ends with `kill -9 $$` or `kill -9 0` is judged as one that ends with `exit 137`, so [clients-4107](clients-4107.md) now applies to it too.

**Tests.** `lost-need-under-timeout-does-not-give-0` and `lost-need-fails-its-job-unless-that-allows-loss`.
