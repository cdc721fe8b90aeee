# streams-18: `grep` and `cat` did not recognise their own far output, and filled the disk

`fstat` on a far file showed its proxy's device and inode. It now shows those that the file's path has on the caller's machine, if that path leads to the same
file there.

Test: the case `grep-does-not-read-its-own-far-output`. Cost: a `stat` by the agent for each such call.

**Still open.** The job's own stdout looks like a pipe ([streams-16](streams-16.md)), so `vp run grep -r ERROR . >out` still reads `out`. The case
`grep-does-not-read-the-jobs-own-output` shows it.

A user sees: `vp run grep -r ERROR . >out` reads its own output, and repeats lines with status 0.
