# promises-5301: a will's executor stayed stopped for ever, or died of SIGHUP

**Found by** [the promise check](../promise-runs.md#for-version-040): in two runs one `vpd-spawner` too many was left, and outlived `vp cluster down`. [An earlier run](../mends-checked.md) saw a `vpd-will` die of SIGHUP as a cut healed.

**Cause.** While the lease has lapsed, the spawner stops all its children. That includes one that it has just forked to execute a will, which may still have the spawner's name. When the node's life ends, the spawner does not wait for such a child, and did not continue it.
If the child had stopped by the time its process group was orphaned, the kernel continued it, with a SIGHUP. Otherwise it stayed stopped, and its alarm could not end it. Either way, a dead program's robust mutexes could be left unmarked.

**Fix.** The spawner continues its executors before it ends. It stops nothing after that.

**Test.** `Fence.AWillThatALapseHasStoppedIsExecutedWhenTheNodesLifeEnds`, which has the form with SIGHUP.

The other form was staged by hand. A program maps a file for writing, and its daemon is paused until the lease has lapsed. The spawner is then stopped for 220 ms, so that its round is due, and the daemon is killed.
That left a stopped `vpd-spawner`, which was not the spawner, in both of two tries, and nothing in two with the fix. It is no case, since it depends on that timing.

**Not shown.** The records have only the leftover's name, so it is by reading that this was theirs. In the staging a `vpd-watcher` stayed too, and in those runs none did, which would fit a child that had closed the lifeline before it stopped.

**A wrong guess.** Both runs had sent SIGTERM to a daemon under kept frames. Seven such stops, with real programs beside the frames, left nothing. Those daemons were slow to end for [another reason](keeper-6605.md).
