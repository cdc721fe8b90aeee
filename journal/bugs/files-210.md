# files-210: a shared opening that gets `O_APPEND` late is not written at the log's keeper

This is what [files-110](files-110.md) left. `make >log` gives `O_APPEND` to an opening that its shell and its other descriptors share. If the log has no keeper yet, that node becomes it, and later openings go there.
But if another machine keeps the log already, the two overwrite each other's lines.

**Found by** reading, and staged with the fix of files-110.

**Still open.** To give the program a proxy lost lines, since the opening's other descriptors wrote over them ([files-95](files-95.md)). To trap its appends instead would do the same to the opening's other holders, whose writes no filter traps,
even where nobody else appends. The case is `shared-opening-that-begins-to-append-overwrites-no-line`.

A user sees: if a program such as `make` gives `O_APPEND` to an output that was opened with `>` on NFS, while a frame on another machine already has that file open with `>>`, lines can be lost, with status 0.
