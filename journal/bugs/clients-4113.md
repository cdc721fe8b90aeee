# clients-4113: a retried job writes on at the offset of its lost attempt

Found by an independent test of the clients. **Open.**

With `vp run --retry 1 render >picture`, a lost attempt's output stays ahead of the next one's if the renderer used `fallocate`. With `1<>picture`, the next attempt overwrites the rest of the file. Both give 0.

**Cause.** If the file goes on beyond what the job wrote, `RedirectedFile::rewind` does nothing and says nothing. `need --retry` refuses such a retry.

**Fix.** The client counts the file's first size, and room that the job reserves, as its own. It goes back to the first offset, and cuts the file only to that size.
It also forgets the lost attempt's extent, which by reading kept a third attempt from starting clean.

**Tests.** `retried-job-leaves-no-half-picture-in-a-file-that-it-preallocates` and `retried-job-keeps-the-rest-of-a-file-that-it-patches`.
