# moves-20: a nameless file had a new inode number after a move

A memfd or a deleted file is made again at the destination, and `fstat` then showed other numbers. SQLite, for one, knows its open files by them.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The trapped `stat` of [limits-1](limits-1.md) now shows the device and inode that the program knew. A disk gives the original's number to its next new file, so a file that would show the same pair is shown with 2^52 added to its inode, through later moves too.

Tests: `nameless-file-keeps-its-inode-number-through-a-move` and `new-file-is-not-taken-for-a-moved-nameless-one`. The second meets a reused number only where `/tmp` is on a disk, which it is not in the cases.

It costs a trap for each `stat` of a moved program that holds such a file. The false number of a later file is not what `readdir` or another process sees. A file that is given a name with `linkat` shows its real number from then on.
