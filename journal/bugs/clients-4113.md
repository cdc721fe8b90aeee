# clients-4113: a retried job writes on at the offset of its lost attempt

Found by an independent test of the clients. **Open.**

With `vp run --retry 1 patch 1<>picture`, a later attempt writes from where the lost one stopped. It overwrites the rest of the file, and gives 0.

**Cause.** If the file goes on beyond what the job wrote, `RedirectedFile::rewind` does nothing and says nothing. `need --retry` refuses such a retry.

**Test.** `retried-job-keeps-the-rest-of-a-file-that-it-patches`.
