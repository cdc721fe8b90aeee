# clients-4800: a detached job reads another job's list

Found by an independent test of the fixes to the clients. **Open.**

If the file in `vp run --detach ./shot <list` is replaced just after `vp` returns, the job reads the new file and gives 0.

**Cause.** `give_input` passes only the path (`src/cli/run.cc:165`), and the prologue opens it after `vp` has returned (`src/daemon/job_start.cc:40`). If the file has been removed, the job gives 126.

**Test.** `detached-job-reads-the-list-that-it-was-given`.
