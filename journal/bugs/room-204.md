# room-204: a job with `--output /tmp/log` was run again on another machine

Its second attempt's output was stranded there, and the job gave 1. The fix of [room-303](room-303.md) looked only at the job's folder and arguments.

**Found by** an independent attack on the fixes to clients and retries.

The output file now counts too. If no node of that machine takes work, the job still runs elsewhere, and says where its output is. The case is `job-with-its-output-in-tmp-is-run-again-on-its-machine`.
