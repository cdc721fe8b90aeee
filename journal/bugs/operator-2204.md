# operator-2204: a `--retry` job under `timeout` was not run again after a daemon's stop

`timeout` raises its command's signal at itself, and the job ended for good with 143.

**Found by** an independent test of the operator's tools.

**Cause and fix.** Those of [night-1314](night-1314.md).

**Test.** `retried-job-under-timeout-is-run-again-after-a-daemon-is-stopped`.
