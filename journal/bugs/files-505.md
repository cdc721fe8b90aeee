# files-505: a workstation's shot and the job that it started lost lines of one log

**Found by** an independent attempt to break the fix of [files-501](files-501.md), which caused it.

**Cause.** The shot counted as the workstation's, and the job that it started with `vp run` as its node's machine's. So the log had two keepers.

**Fix.** The workstation's name is in the job's environment, as `VP_SUBMITTED_ON`. A job that is started with that variable counts as the workstation's too.

**Test.** `workstations-shot-and-the-job-that-it-starts-append-to-one-log`.

**Cost.** Such jobs have one more variable. One that is started with an emptied environment counts as its own machine's.

**Still open.** An independent attack on this fix showed its other side: the nested job now shares no keeper with a job that is typed on the machine where it was started. It seldom did before. Only one keeper for the whole farm would join both pairs, which was not built.
The case is `job-that-a-workstations-job-starts-shares-a-log-with-its-machines-jobs`.

A user sees: jobs that count as begun on different machines lose lines of one log on NFS, with status 0; so it is for one that a workstation's job starts on a farm's machine, and one that is typed there.
