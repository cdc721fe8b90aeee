# files-2102: the file server and a client map a renamed file unnoticed

Found while mending [files-1313](files-1313.md). One frame's part is lost, with status 0.

**Cause.** The two share only the file's inode number. They know no common birth, and the path has changed.

To go by the number alone was rejected, since a file stays listed for a while after its removal, and a disk gives its inode to the next file at once.

**Open.** `renamed-picture-gets-the-file-servers-part-and-the-farms`.
