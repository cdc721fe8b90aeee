# files-1309: two scratch files counted as one

Found by an independent test of the fixes for shared files.

On FUSE mounts that number their own inodes, two frames each mapped a file of their own, and the job failed.

**Cause.** The fix for [files-1009](files-1009.md) listed a file by its inode, even where that number means nothing to another machine.

**Fix.** A file whose identity has no volume is listed by its path alone, as before that fix.

**Test.** `frames-that-map-only-their-own-scratch-files-succeed`.

**Cost.** On a FUSE mount that is not known to pass on its server's numbers, a file that is mapped under two names goes unnoticed again. So that fix has been [taken back](files-2101.md). The test passes, since a removed file leaves the lists.
