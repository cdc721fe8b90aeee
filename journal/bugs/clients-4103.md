# clients-4103: a lost need is dropped if its parent ignores SIGCHLD

Found by an independent test of the clients.

A job gives 0 without its lost need if the parent of that need ignores SIGCHLD.

**Cause.** The child was forgotten at once, and its loss with it. [To fail the job then](../paths/fail-for-a-loss-that-is-ignored.patch) failed a launcher that hears of its frames through a pipe.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job.

**Test.** `lost-need-of-a-parent-that-ignores-sigchld-does-not-give-0`.
