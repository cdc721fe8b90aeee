# night-2101: a bash script that never waits for its lost need gives 0

**Found by** reading, as what the mend of [night-1102](night-1102.md) leaves.

**Cause.** A parent that had collected a lost need was taken to have heard of the loss. bash and dash collect every child by themselves, and only bash's memory could be asked.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job.

**Test.** `dash-script-that-never-waits-for-its-lost-need-does-not-give-0`.
