# files-11: stale results with status 0

`cp` onto a stranded file was not brought. A folder that a frame had cleared came home mixed with the last run's pictures. `touch` left the old time.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Opens without `O_CREAT` were not seen, folders were always merged, and equal bytes counted as done.

**Fix.** Opens for writing are noted. A program that misses what its home has goes there (files-3). If it cannot, a folder that it had tried to remove is not
merged with one that holds anything. Nor is one that it had looked for, as `shutil.rmtree` does, with one from before the job. Equal bytes get the new time.

**Shown by** `file-that-a-frame-copies-is-never-stale`, `folder-that-a-frame-cleared-has-no-old-pictures`, `stamp-that-a-frame-touches-is-new`,
`frame-that-cannot-go-home-mixes-no-old-pictures-in`, `python-frame-that-cannot-go-home-mixes-no-old-pictures-in`.

**Cost.** See files-3.
