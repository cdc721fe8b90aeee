# jobs-9205: a job that had lost a frame lost its short script

Its second attempt gave 126 if the file had been edited.

**Found by** an independent test of the core.

**Cause.** The record dropped the script when the first process gave 0, though the job was to be run again.

**Fix.** It is kept while the job is lost.

**Cost.** None.

**Test.** `job-that-lost-a-frame-runs-its-submitted-script-again`.
