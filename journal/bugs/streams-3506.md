# streams-3506: a robust mutex in a renamed file stays locked

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** `pthread_mutex_trylock` stays busy on a robust mutex whose owner died with its node, if its file was renamed after it was mapped.

**Cause.** The will has the name that the file had when it was mapped, and `search` (src/native/process/will.cc:66) opens only that.

**Tests.** `robust-mutex-in-a-renamed-file-outlives-its-owners-node`.
