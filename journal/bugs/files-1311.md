# files-1311: a paused node overwrote others' lines, if another process had set `O_APPEND`

Found by an independent test of the mends to shared files, with a script that writes to its log after `make` has.

**Cause.** The mend of [files-1008](files-1008.md) trapped the appends only of the process that called `F_SETFL`. The flag belongs to the opening, so every other holder appended into its machine's cache.

**Fix.** Every program that has the opening, or is started with it later, has the numbers of those descriptors watched, as it would a proxy's. Copies are followed in the same way.

**Cost.** Such a program's writes under those numbers stop for the agent, and so do its descendants'. Its other reads and writes no longer do: see [files-1300](files-1300.md).

**Test.** `healthy-jobs-lines-outlast-a-paused-node-whose-child-set-o-append`.
