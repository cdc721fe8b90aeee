# clients-4107: an orphan that has made up for its lost need fails the job

Found by an independent test of the clients.

A background subshell that nobody waits for, and that has rendered its lost frame again, fails the job if its own status is not 0.

**Cause.** Any status but 0 passed on every loss that the process had ever collected.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job, and a script that deals with losses says so by `vp run --allow-loss`. The case has that option.

**Test.** `lane-that-made-up-for-its-lost-need-fails-no-job`.
