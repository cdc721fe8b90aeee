# chance-4602: mapped files of one name on two machines' own disks failed the job

**Found by** a chance failure of `frames-may-map-work-files-of-one-name-on-their-own-disks`, which then failed 6 runs of 20 on a busy machine.

Two frames each filled a cache on their own machine's disk, through a mapping. The job gave 1, and said that their writes overwrite each other.

**Cause.** Mappers are also sought by path, since a file server and its clients share no other name for a file. So two machines' namesakes passed for one file.
[files-2802](files-2802.md) excused only a file that had been removed by the time of the judgement, which comes within 50 ms of the mapper's end. Its case passed when `rm` won that race. A file that was kept failed the job every time, in 0.3.0 too.

**Fix.** A file on a machine's own disk has one more name (`ties/disk_names.h`), which is sought after its numbers and before its path. If another machine has that name, there are two files, and the search ends.
A file server still meets its clients by the path, since a client has no such name.

**Test.** `frames-may-keep-mapped-caches-of-one-name-on-their-own-disks`.

**Cost.** One more question to the registrar for such a file, and one more reading of the mounts for each file that is mapped for writing. A job may have 12,288 names on a node instead of 8,192, so that as many files fit.

**Not built.** To add the inode to the path, since two new disks count from the same number. A flag in `Sought` would say the same as the name, and change a message.

**What remains,** by reading. If a third machine mounts that path from the second of the two, it finds the first one, or nobody once that has ended. A job normally passes over the first machine, which lacks the mount.
