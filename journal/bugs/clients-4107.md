# clients-4107: an orphan that has made up for its lost need fails the job

Found by an independent test of the clients. **Open.**

A background subshell that nobody waits for, and that has rendered its lost frame again, fails the job if its own status is not 0.

**Cause.** `heard_loss` is never cleared, so any status but 0 passes on every loss that the process has ever collected.

**Test.** `lane-that-made-up-for-its-lost-need-fails-no-job`.
