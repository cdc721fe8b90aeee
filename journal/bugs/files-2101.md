# files-2101: on an unknown FUSE mount, a file that is mapped under two names loses a part

Found while mending [files-1309](files-1309.md). It is what remains of [files-1009](files-1009.md): two machines map one file for writing, after a rename or through two links, and the status is 0.

**Cause.** Nothing shows that such a mount gives a file one inode number on every machine, so the file is listed by its path alone.

**What failed.** To list it by its inode regardless failed sound jobs on mounts that count their own (files-1309). A mend needs two machines to compare one file's number, once for each mount.

**Open.** `picture-that-is-renamed-on-an-unknown-fuse-mount-gets-both-parts`.

**Now loud.** In a [declared folder](../shared-folders.md) the file is listed by the marker and its inode, so the job fails: `picture-that-is-renamed-in-a-declared-fuse-folder-is-whole-or-fails-aloud`. It still loses a part.

On an ignored mount it is now listed by its inode too. Jobs use FUSE only if it is `exact` or `refreshable`, and the operator then says that all machines have the same numbers.
If that is untrue, two files that are mapped at once can be taken for one, and the job fails.
