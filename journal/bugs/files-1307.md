# files-1307: a watcher could not append to another user's log

Found by an independent test of the fixes for shared files.

The job failed, though all might write that log.

**Cause.** The fix for [files-1011](files-1011.md) set one of the file's times, which only its owner may do.

**Fix.** That fix is undone, so files-1011 is open again.

**Test.** `watcher-may-append-to-another-users-log`.
