# files-460: a record lock fails while its file's node is being drained

A frame opened a log and was moved. While the node that it had left was being drained, its `F_OFD_SETLKW` on that log gave `ENOLCK`.

**Found by** [the promise check](../promise-runs.md), with seed 820101.

**Cause.** Such a call takes the program to the file's home, and a draining node refuses it. [files-227](files-227.md) mended only the case in which the home has come to the program. By reading, `mmap` meets the same refusal.

**A partial fix.** The call waits up to 20 s for the home to leave that node, or for the drain to end. The test is `log-can-be-locked-while-its-node-drains`.

**Still open.** The wait has a limit, since the drain may itself be waiting for this program, or for one that waits for it. The node would have to admit the program, as for [files-455](files-455.md). The case is `log-can-be-locked-while-its-nodes-drain-waits-for-that`.

A user sees: while the node on which a moved program opened a file is being drained, the program's record lock on that file fails with `ENOLCK` if the file has not left that node in 20 s, and `vp run` says why.
