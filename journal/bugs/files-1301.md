# files-1301: removing an old file in `local_places` ties a job to that machine

Removing an old file in `local_places` ties a job to that machine, and doing so on two fails it.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `calls/making.cc:85` `remove` ties to the folder for good. The contract's "changing a file" may be read to allow this.

**Open.** No fix has been tried. It is shown by `shot-that-clears-an-old-local-file-still-uses-the-farm`.
