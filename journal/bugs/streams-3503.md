# streams-3503: a lost program's cached write undoes a later one

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** On NFS, a write to a shared file that is open to read and write can succeed after a node's failure, and then be overwritten from the lost program's cache.

**Cause.** The lost program's write is still in its machine's cache, so the heir finds the file unchanged (src/streams/home/reopening.cc:118) and writes at the old offset. The cache is flushed when the node returns.

**Tests.** `write-is-not-undone-by-the-cache-of-a-lost-program-that-shared-the-descriptor`.
