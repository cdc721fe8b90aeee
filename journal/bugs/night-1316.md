# night-1316: a job that was continued after its script had ended was never run again

Found by an independent test of the fixes to retries.

**Cause.** SIGSTOP changed its record, and a plain `kill` could not change it back.

**Fix.** Such a job is not recorded as stopped. The cost is that it is run again if it is lost while stopped.

**Test.** `job-continued-after-its-script-ended-is-run-again`.
