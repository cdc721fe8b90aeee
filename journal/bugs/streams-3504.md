# streams-3504: files that are open to read and write use up a list's watch

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** A shared list is lost with its node if the job's programs there also share 32 files that are open to read and write.

**Cause.** Such files now count towards `most_watched` (src/streams/home/deputies.cc:222), and a list that is not watched cannot be reopened.

**Tests.** `list-outlives-its-node-beside-many-files-open-to-read-and-write`.
