# files-2102: the file server and a client map a renamed file unnoticed

Found while mending [files-1313](files-1313.md). One frame's part is lost, with status 0.

**Cause.** The two share only the file's inode number. They know no common birth, and the path has changed.

To go by the number alone was rejected, since a file stays listed for a while after its removal, and a disk gives its inode to the next file at once.

**Mended.** By a rule: the file server of a [declared folder](../shared-folders.md#the-file-server-as-a-worker) takes no work. The test is `node-takes-work-only-while-it-has-the-shared-folders`, which replaces the one named above. On an ignored mount it is as before, which the manual says.
