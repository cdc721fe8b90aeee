# files-1302: removing an old file in `local_places` ties a job to that machine

Removing an old file in `local_places` ties a job to that machine, and doing so on two fails it.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. The same.

**Open.** No fix has been tried. It is shown by `frames-may-each-clear-an-old-file-from-their-own-disk`.
