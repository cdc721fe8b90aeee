# clients-545: `vp web` hung on a log whose server had stalled

Once the page had asked about such a job, nothing was answered, not even a request to end it.

**Found by** reading.

**Cause.** The log was read in the loop that serves the page.

**Fix.** A thread reads it. After a second the page is told that the log is awaited, and gets it with a later question.

**Test.** `dashboard-answers-while-a-logs-server-stalls`.
