# clients-1004: after a power cut, an ended job's counts were 0 and `exact`

`vp jobs` had told two done and two failed, just before every daemon was killed.

**Found by** an independent test of the clients.

**Cause.** A job's end is stored at once, and its counts 0.3 s later. Nothing on the record said that more was to come.

**Fix.** The record's progress has a stage. The first coordinator opens it at the job's first need, and it is closed once the job has ended and every node has made its last report. An ended job whose progress is open is not `exact`, and its history has a gap.
Records of earlier releases are unopened, and read as before.
The first draft opened it for any report, which would have made `vp usage` fail after a restart for jobs that never had a need.

**Test.** `counts-of-an-ended-job-outlast-a-power-cut`.

**Cost.** One more write to etcd for each job that has needs.

**What is left.** Counts that were told from a coordinator's memory in those 0.3 s can still fall in a power cut. They are then not `exact`.
