# files-2802: work files of one name on two machines' own disks failed the job

Found by an independent test of the mend of [files-1312](files-1312.md), which had caused it.

**Cause.** Two machines listed one path for different files. The second file was seen to change and was then removed, which was taken for a move.

**Fix.** Mappers are sought by the file's number first. A file that cannot be found counts as changed only if that number matched.

**Test.** `frames-may-map-work-files-of-one-name-on-their-own-disks`. It raced, and a file that was kept still failed the job: see [chance-4602](chance-4602.md).
