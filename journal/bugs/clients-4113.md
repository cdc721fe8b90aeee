# clients-4113: a retried job writes on at the offset of its lost attempt

Found by an independent test of the clients. **Open.**

With `vp run --retry 1 render >picture`, a lost attempt's output stays ahead of the next one's if the renderer used `fallocate`. With `1<>picture`, the next attempt overwrites the rest of the file. Both give 0.

**Cause.** If the file goes on beyond what the job wrote, `RedirectedFile::rewind` does nothing and says nothing. `need --retry` refuses such a retry.

**Test.** `retried-job-leaves-no-half-picture-in-a-file-that-it-preallocates`, `retried-job-keeps-the-rest-of-a-file-that-it-patches`.
