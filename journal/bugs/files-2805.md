# files-2805: a job on the file server failed while its export was empty

Found by an independent test of the mends to shared files.

**Cause.** `is_bare` in `likeness/sighting.cc` took the empty folder for a mount point with nothing mounted, even if it had the inode number of the mount's top, since that may be chance.

**Fix.** An empty folder is the served one if it also has the same change time. The other machine fetches that from the server. By reading, a folder that changes between the two looks can still be misjudged.

**Test.** `file-server-writes-the-first-file-of-its-empty-export`.
