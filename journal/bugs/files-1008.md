# files-1008: a paused node came back, and overwrote a healthy job's lines

Found by an independent test of the shared files of 0.3.0.

A frame appended a line and kept the log open. Its node was paused and declared dead, and another job appended three lines. When the node went on, they were overwritten.

**Cause.** At the keeper a program has the real descriptor. NFS fixes an append's offset at once, and keeps the bytes in its cache until the close.

**Fix.** A file on a cached mount is opened with `O_DSYNC` if it is opened to append, by a real program or by `vsh`. Only a write that is under way can then land late.
`fcntl` cannot add that flag. So a program that sets `O_APPEND` later has its appends trapped and given `RWF_DSYNC`. New openings were tried first: see [files-1306](files-1306.md) and [files-1300](files-1300.md).

A flush by the fence was rejected, since a paused machine runs no fence. A flush on a timer would only have narrowed the window.

**Tests.** `healthy-jobs-lines-outlast-a-paused-node-that-appended-too` and `healthy-jobs-lines-outlast-a-paused-node-that-had-set-o-append`.

**Cost.** Each append at the keeper waits for the file server, as those from all other nodes did. `F_GETFL` shows the flag. After `F_SETFL`, as in `make >log`, each write under that number passes the agent.
