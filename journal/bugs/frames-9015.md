# frames-9015: a retry sets aside a new file that another job has made meanwhile

Two jobs add to one list, which both name with `-o` and which did not exist when the first frame began. That frame fails, and its retry begins a new list. Both jobs give 0, and the other's line is only in `.list.unfinished1`.

**Found by** an independent test of the fixes.

**Cause.** The file appeared while the run lasted, so it is taken for the run's own. Needs find out that they share a file only within one job.

**Open.** The hidden file is now kept, with a notice, unless it could be the beginning of the new one: no longer, and with the same first four bytes. Lines that begin alike can pass that test.
To mend it, agents would have to record which files a run has opened for writing, and store that before the first write. Marks beside the outputs would be seen by all jobs, but would change folders that other needs have as inputs.

**Test.** `retry-keeps-what-others-have-added-to-its-output`.
