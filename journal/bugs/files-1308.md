# files-1308: to rename many mapped tiles failed the job

Found by an independent test of the fixes for shared files.

With more mapped files than a quarter of `RLIMIT_NOFILE`, a rename failed the job with "could not be stored", though all had been synced.

**Cause.** The fix for [files-1003](files-1003.md) flushes a file that it has no descriptor for by the name under which it was mapped.

**Fix.** If that name is lost, the mapping tells the new one. If the mapping is gone too, the whole file system is synced, once for each flush.

**Test.** `program-may-map-and-rename-many-tiles`. It has not run on real NFS.
