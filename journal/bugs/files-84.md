# files-84: no job could run if the scratch folder had no symbolic links

The marker of [promises-4](promises-4.md) is a link. On a file server that has none, every job ended with "its TMPDIR could not be made".

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Fix.** There the marker is a small file with the same text.

**Shown by** `job-has-a-tmpdir-on-a-file-server-without-links`, on FUSE. It costs nothing elsewhere.
