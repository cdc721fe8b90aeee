# files-22: many long local paths killed the job's agent

At about 31,000 files with paths of 600 bytes, the program was killed.

**Cause.** One request held the whole table, which was more than the agent's channel takes.

**Fix.** Tables are looked at, and originals removed, in pieces of 256 KiB.

**Shown by** `program-that-makes-many-deep-files-is-not-killed`.

**Cost.** None.
