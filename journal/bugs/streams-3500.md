# streams-3500: a write lands on bytes that a lost program had read past

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** If a program reads from a shared file that is open to read and write just before its node fails, another process's next write overwrites what it read, with status 0.

**Cause.** `reopen_after_death` (src/streams/home/reopening.cc:118) trusts the recorded offset if the size and time are unchanged, but a read or a seek changes neither. Before streams-73's fix the write failed.

**Tests.** `write-follows-what-a-lost-program-had-read-through-the-same-descriptor`.
