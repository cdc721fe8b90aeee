# files-4700: mapped files of one name on two machines' own disks fail the job

Found by a chance failure of [files-2802](files-2802.md)'s case on a loaded machine. 0.3.0 has it too.

**Cause.** A machine's own disk may be the file server of the others, and the two then share only the file's path. So two mappers of one path count as mappers of one file,
and the job fails if the second's file has changed. That is judged within 50 ms of the mapper's end. The older case removed its file a few milliseconds later, and usually won.

**Considered.** To add the inode to the path does not tell the files apart, since two new disks count from the same number. It would also part a server from a FUSE client that numbers for itself, which now fails aloud and would then lose data in silence.
A mend needs the two machines to compare the file's attributes.

**Open.** `frames-may-keep-mapped-files-of-one-name-on-their-own-disks`.
