# clients-6116: a frame finds no free space beside its side file

Found by an independent test of the clients.

In a job that can be tried again, `fstatvfs` on a file opened with `3>` tells a `need -o` that the disk has no room, and `sync_file_range` gives `ESPIPE`.

**Cause.** `find_side_files` (`src/shell/deed.cc`) has the program given a proxy even on the file's own node. These calls are not served, and reach the pipe that stands for it. So do `readahead` and `FS_IOC_GETFLAGS`.

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors). On a far file, `fstatfs` now asks the file's path here, and gives `ENOSYS` if that does not lead to it. `sync_file_range` and `readahead` are served: `far-need-finds-free-space-and-copies-a-range`.

**Test.** `frame-finds-free-space-beside-its-side-file`.
