# known-10: a renamed folder's lock was missed between the file server and the farm

It was a known limit, and an independent test of 0.3.0 gave it a case.

**Cause.** A folder's number was its inode and the path of its mount. On the file server itself, that mount is the disk's.

**Fix.** The server cannot know which folder the others have mounted, but it is one of those above the file. So what is on a machine's own disk has a number for each of the outermost eight (`Exports`).
Folder locks, sockets and [logs](files-1102.md) all go by those.

That has since been deleted, as the file server of a declared folder [takes no work](../shared-folders.md#the-file-server-as-a-worker): `node-takes-work-only-while-it-has-the-shared-folders`.

**Cost.** Up to eight more claims for a folder's lock on a machine's own disk.
