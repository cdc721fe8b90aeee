# files-1003: what was written through a mapping with no descriptor was not seen

Found by an independent test of the shared files of 0.3.0.

A program mapped a file, closed the descriptor, changed the memory and started a frame, which read the old bytes. On real NFS a script read zeros even after the writer had ended.

**Cause.** A flush went through descriptors only. NFS sends mapped pages at a close, and not at `munmap`, an exec or an exit. FUSE does at `munmap`, so our imitation hid the second form.

**Fix.** `MappedFiles` holds each file that is mapped shared through an opening for writing, whatever the protection. It lets go only after a flush that follows the unmapping.
Each flush takes in those files, and so does the report of an exit, or of a death by a signal. With no descriptor to spare a file is found by its name, and the job fails if it cannot be.

Keeping a copy of the program's own descriptor would have been simpler, but its `flock` would then have outlasted the program's close.

**Tests.** `child-sees-what-its-parent-wrote-through-a-mapping`, and in `tests/debian`, `parent-sees-what-a-frame-wrote-through-a-mapping`.

**Cost.** An open and an `fdatasync` for each such file, whenever its program sends news.
