# files-1300: a build that logs to a shared file is slow

Found by an independent test of the fixes for shared files.

After `make >log`, a recipe logged 3,629 lines in 15 s. Before the fix for [files-1008](files-1008.md) it logged 100,000 in under 4 s.

**Cause.** Every read and write of the program was trapped. Each append took a new opening ([files-1306](files-1306.md)), flushed all the program's files as if it were news, and waited for the file server.

**Mended so far.** Only writes under the log's numbers are trapped, and they flush nothing else. These are single runs of `make >log` on a very busy machine:

| Recipe | Before | After | With `>>log` |
|---|---|---|---|
| Logs 20,000 lines | 12.7 s | 4.5 s | 1.0 to 1.3 s |
| Reads and writes another file 20,000 times | 2.2 s | 0.5 s | 0.3 to 0.4 s |

**Still open.** Each append stops twice for the agent. On two busy cores 20,000 lines took 5.6 and 5.7 s, and 2.5 s with `>>log` (two runs each). So half of the time is the file server's, and no mend of the trap could save that.

To undo files-1008 was rejected, since that loses a healthy job's lines. To give the program another opening with `O_DSYNC` was rejected too: it would no longer share its offset, flags and locks with the other holders.
To put it in place also closes a descriptor of the log, which drops the program's record locks there, and `make --output-sync` takes one.
NFS refuses `O_DIRECT` beside `O_APPEND`. And a filter that is added later cannot use the cheaper notifications.

**Test.** `build-that-logs-to-a-shared-file-does-not-crawl` shows it.
