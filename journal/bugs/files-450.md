# files-450: a database was "locked" with nobody in it, on a FUSE mount whose server keeps the locks

A script read an SQLite database on one machine and later wrote to it on another. The write was refused.

**Found by** an independent attempt to break the fix of [files-223](files-223.md), which caused it.

**Cause.** FUSE does not say who keeps its locks, so all are claimed. The first machine's idle claim was tested through the mount, where the server showed the asker's own read lock.

**Fix.** A lock that the server keeps does not hold a claim for a range, since the server keeps others out by itself. It is known by two signs, which must agree. `F_OFD_GETLK` names its holder as -1 while `F_GETLK`, just before and after, does not;
a kernel names the holder of its own lock alike to both. And `/proc/locks` has no record lock on the file. That list alone would not do, since it leaves out other PID namespaces and can skip a line. In any doubt the claim counts as held.

**Test.** `database-takes-turns-on-a-fuse-mount-whose-server-keeps-the-locks`.

**Cost.** A test that finds a lock makes up to three more calls, and on such a mount reads `/proc/locks`.

[files-458](files-458.md) has since limited this to ranges that do not begin with the first byte.
