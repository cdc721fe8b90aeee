# files-232: an append spun for ever if its log could not be opened again

A program had a record lock on a log whose keeper was another node. The log was write-protected meanwhile, and the program's next `write` never returned.

**Found by** an independent attack on the fix of [files-110](files-110.md), which led more programs that way.

**Cause.** Such an append is made through a new opening ([files-96](files-96.md)). If there could be none, the call was left to the kernel unattended, and was trapped again.

**Fix.** The agent runs the call itself. The job still fails, with the log named, since that line may overwrite the keeper's.

**Test.** `append-under-both-locks-returns-though-the-log-is-write-protected`.
