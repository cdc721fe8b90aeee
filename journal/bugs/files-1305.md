# files-1305: a watched log lost the time that its writer set

Found by an independent test of the fixes for shared files.

With an inotify watch on its folder, a time that was set after an append was overwritten 25 times of 30, with status 0.

**Cause.** The fix for [files-1011](files-1011.md) set the file's time after the write had returned.

**Fix.** That fix is undone, so files-1011 is open again.

**Test.** `watched-log-keeps-the-time-that-its-writer-sets`.
