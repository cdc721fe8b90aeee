# night-1304: a script that has handled a stopped daemon's loss is run again

It publishes its shot twice.

**Found by** an independent test of the mends to retries.

**Cause.** A job was run again for any need that a stopping daemon ended. Nothing that a script does shows whether it has made up for that: `need a || need b` may render the frame, or send a mail. [A rule on statuses](../paths/rerun-only-for-a-status-passed-over.patch) [gave 0 with no frame](night-2500.md).

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job, and a script that deals with losses says so by `vp run --allow-loss`. The case has that option.

**Test.** `finished-job-is-not-run-again-for-a-loss-that-it-handled`.
