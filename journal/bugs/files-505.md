# files-505: a workstation's shot and the job that it started lost lines of one log

**Found by** an independent attempt to break the fix of [files-501](files-501.md), which caused it.

**Cause.** The shot counted as the workstation's, and the job that it started with `vp run` as its node's machine's. So the log had two keepers.

**Fix.** The workstation's name is in the job's environment, as `VP_SUBMITTED_ON`. A job that is started with that variable counts as the workstation's too.

**Test.** `workstations-shot-and-the-job-that-it-starts-append-to-one-log`.

**Cost.** Such jobs have one more variable. One that is started with an emptied environment counts as its own machine's.

**Open at 2262ee74.** An independent attack on this fix showed its other side: the nested job now shares no keeper with a job that is typed on the machine where it was started. It seldom did before. Only one keeper for the whole farm would join both pairs, which was not built.
The case is `job-that-a-workstations-job-starts-shares-a-log-with-its-machines-jobs`.

**Mended.** A log has [one keeper in the whole farm](../log-keepers.md).
