# moves-20: a nameless file has a new inode number after a move

A memfd or a deleted file is made again at the destination, and `fstat` then shows another inode number. This is a part of [K30](K30.md).

**Still open.** The trapped `stat` of [limits-1](limits-1.md) could show the old number. But a disk gives that number to its next new file as soon as the original has gone, so that file would need a false number too, through all later moves. No fix was built. Test: `nameless-file-keeps-its-inode-number-through-a-move`.
