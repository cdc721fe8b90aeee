# files-2805: a job on the file server fails while its export is empty

Found by an independent test of the mends to shared files. **Open.**

**Cause.** `is_bare` in `likeness/sighting.cc` takes the empty folder for a mount point with nothing mounted.

**Test.** `file-server-writes-the-first-file-of-its-empty-export`.
