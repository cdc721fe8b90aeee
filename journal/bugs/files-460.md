# files-460: a record lock fails while its file's node is being drained

A frame opened a log and was moved. While the node that it had left was being drained, its `F_OFD_SETLKW` on that log gave `ENOLCK`.

**Found by** [the promise check](../promise-runs.md), with seed 820101.

**Cause.** Such a call takes the program to the file's home, and a draining node refuses it. [files-227](files-227.md) mended only the case in which the home has come to the program. By reading, `mmap` meets the same refusal.

**Still open.** The call would have to wait until the home has left that node, or the drain is over. That was not tried. The case is `log-can-be-locked-while-its-node-drains`.

A user sees: while the node on which a moved program opened a file is being drained, the program's record lock on that file fails with `ENOLCK`, and `vp run` says why.
