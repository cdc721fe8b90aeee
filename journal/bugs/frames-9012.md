# frames-9012: `--timeout` counted a file server's stall

A stall of 12 s killed 4 of 4 sound frames.

**Found by** an independent test of earlier reports.

**Cause.** The lease's timer ran on.

**Fix.** It stands still while the job's agent on that node reports a program that waits for a file server, for up to an hour in all.

**Cost.** The report is for a job on a node, so a hung frame beside a stalled one gains that time too. The first 1.4 s of a stall still count.

**Tests.** `frames-outlast-a-stall-of-their-file-server-under-a-timeout`.
