# files-2803: a new work file under a removed one's name failed the job

Found by an independent test of the mend of [files-1312](files-1312.md), which had caused it.

**Cause.** Two machines listed one path for different files. The second file was seen to change and was then removed, which was taken for a move.

**Fix.** Mappers are sought by the file's number first. A file that cannot be found counts as changed only if that number matched.
That alone failed on FUSE, where a new file gets the old inode and has no birth. So a mapper also leaves the lists when its node removes the file.

**Test.** `frame-may-map-a-new-work-file-under-a-removed-ones-name`.
