# files-1300: a build that logs to a shared file is slow

Found by an independent test of the fixes for shared files.

After `make >log`, a recipe logged 3,629 lines in 15 s. Before the fix for [files-1008](files-1008.md) it logged 100,000 in under 4 s.

**Cause.** Every read and write of the program is trapped, and each append took a new opening and waited for the file server.

**Still open.** The fix for [files-1306](files-1306.md) removed the new opening, which gave 63,614 lines in 15 s, in one run on a busy machine. The trap and the wait remain.

To undo files-1008 was rejected, since that loses a healthy job's lines. To give the program another opening with `O_DSYNC` was rejected too: it would no longer share its offset, flags and locks with the other holders.

**Test.** `build-that-logs-to-a-shared-file-does-not-crawl` shows it.
