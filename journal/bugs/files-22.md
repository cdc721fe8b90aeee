# files-22: many long local paths killed the job's agent

At about 31,000 files with paths of 600 bytes, the program was killed.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** One request held the whole table, which was more than the agent's channel takes.

**Fix.** Tables are looked at, and originals removed, in pieces of 256 KiB.

**Shown by** `program-that-makes-many-deep-files-is-not-killed`.

**Cost.** None.

The checks of [moves-54](moves-54.md) and [security-83](security-83.md) later made this case take 43 to 72 s, where it had taken 21 to 40, and once it met its limit of 70.
Neither check has anything to find on a process's home machine. The daemon's first answer now says that the process is at home, and its agent then leaves both out until it moves.
