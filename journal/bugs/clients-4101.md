# clients-4101: `timeout` hides a lost need

Found by an independent test of the clients. **Open.**

A job that never waits for `timeout 3600 need render &` gives 0 if that need is lost.

**Cause.** `timeout` ends by raising the signal that killed its child. `loss_passed_on_by` takes any killed process to have been given up, even one that killed itself.

**Test.** `lost-need-under-timeout-does-not-give-0`.
