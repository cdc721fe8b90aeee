# moves-1: a move put another file under a program's memory, descriptor or directory

A program that was moved after a file had been replaced went on with the new file mapped, or read half of each, or wrote to a file that it had never opened. Everything was found again by its path; an equal size was enough for a descriptor, and the directory was not checked.

**Found by** an independent review of version 0.2.0 (f0d7619).

Both ends now take a `FileIdentity` from the open object, for the program, the directory, each descriptor and each mapping. On a file server, and on one disk, the inode must be the same. A like file is accepted only on another machine's own disk, only for reading, and only with the same owner, mode, size and time to the nanosecond. An open folder must be the very same, and one that is being listed stays unless its file system keeps places in a listing. Only root can look at a mapped file itself, so the source looks at its path, and refuses unless that leads to the mapping's inode. A look that fails refuses the move.

Tests: `moved-program-keeps-the-version-that-it-mapped`, `moved-program-reads-on-in-the-version-that-it-opened`, `moved-program-keeps-the-file-that-it-opened`, `moved-program-keeps-its-directory-when-that-is-renamed` and `listing-of-an-installed-folder-is-whole-after-a-move`.

Each move and placement reads the table of mounts at both ends. Real programs no longer leave their machine if the file server gives each machine other inode numbers, as sshfs may, nor go to one whose copy of their binary differs. Real NFS was not tried.

Two exports may have the same inode numbers, and a server may use a number again. So regular files must also have the same time of birth, where both ends are told one, and mapped files the same size and time of change: `moved-program-reads-on-in-the-export-that-it-opened`.
