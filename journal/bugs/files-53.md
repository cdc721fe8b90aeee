# files-53: a program that locked thousands of temporary files failed its job

A test suite that makes 4,200 small databases in `/tmp`, one after another, ended with "the job locks more files at once than can be compared", and status 1.

**Found by** [an independent attack on the fixes for ties and leftovers](../readings/files.md).

**Cause.** The first attempt at files-21 listed each locked path for as long as its process lived, and had room for 4,096.

**Fix.** Locks from a file's first byte are now claims, which have no such limit, and are given up when they are idle. SQLite's locks on local files are not listed,
since two such files clash when they are brought.

**Shown by** `program-that-makes-many-small-databases-succeeds`.

**Cost.** None. The limit remains for other locks on later bytes, and for locked mappings of shared files.
