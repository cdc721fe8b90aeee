# clients-4800: a detached job reads another job's list

Found by an independent test of the fixes to the clients.

If the file in `vp run --detach ./shot <list` is replaced just after `vp` returns, the job reads the new file and gives 0.

**Cause.** The job was given only the file's path and a stamp.

**Fix.** [It is taken when the job is submitted](../submitted-files.md).

**Test.** `detached-job-reads-a-list-that-has-been-replaced`.
