# limits-1: after a move tar, du and find skipped most of a shared folder (also files-17)

Each machine gives a shared mount a device number of its own. A program that compares numbers took the folder for another file system after a move: `tar --one-file-system` dropped files with status 0, and `runsvdir` ended its services.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

Refusing the move would not do. Nearly every program has its directory on such a mount, and `runsvdir` holds nothing open there. So the image now has the number of each mount, by path. If a file server's mount has another number at the destination, or is not mounted yet, the copy's `stat`, `lstat`, `fstat`, `fstatat` and `statx` are trapped and give the numbers that it knew. Any other device that has one of those numbers is given an unused one. Forks inherit this, and an exec ends it.

Tests: `archive-is-whole-though-tar-is-moved`, `du-counts-everything-though-it-is-moved`, `find-lists-everything-though-it-is-moved`, `runsvdir-keeps-its-services-when-it-is-moved`, `archive-of-one-file-system-survives-a-drain`, and `moved-program-sees-the-device-numbers-that-it-knew`, in which the moves must succeed.

It costs a trap for each such call, in a program that has been moved between machines and in its descendants on that node. `/proc/self/mountinfo` and `maps` still show the real numbers. The tests use overlays; real NFS was not tried.
