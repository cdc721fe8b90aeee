# files-1313: the file server and a client mapped two links of one file unnoticed

Found by an independent test of the mends to shared files. One frame's part was lost, with status 0.

**Cause.** A mapped file's number includes its mount and its birth, and the server has others than its clients.

**Fix.** A file with several links is also listed by its inode and each folder that may be its export, as a socket is. The job then fails aloud, as for any [twice-mapped file](files-230.md).

To do so for every file was rejected. With no birth, a scratch file that got a removed one's inode would fail a sound job. So a rename is still missed: [files-2102](files-2102.md).

**Cost.** Up to eight more questions to the registrar for such a file.

That has since been deleted, as a file server [takes no work](../shared-folders.md#the-file-server-as-a-worker).

**Test,** for two clients. `picture-that-two-clients-map-is-whole-or-fails-aloud`.

**Still open.** The job now fails aloud, but its picture is not whole: `mapped-picture-is-whole-though-it-has-two-links`.
