# clients-6116: a frame finds no free space beside its side file

Found by an independent test of the clients. **Open.**

In a job that can be tried again, `fstatvfs` on a file opened with `3>` tells a `need -o` that the disk has no room, and `sync_file_range` gives `ESPIPE`.

**Cause.** `find_side_files` (`src/shell/deed.cc`) has the program given a proxy even on the file's own node. These calls are not served, and reach the pipe that stands for it. So do `readahead` and `FS_IOC_GETFLAGS`.

**Test.** `frame-finds-free-space-beside-its-side-file`.
