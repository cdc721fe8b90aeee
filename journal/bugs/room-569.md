# room-569: a tied job was not run again when its machine's only daemon restarted

`vp run --detach --retry 2 shot /tmp/scene` ended with 137 and "the job cannot be run again", although the daemon was back a second later.

**Found by** an independent test of the core's promises.

**Cause.** The refusal came within moments of the daemon's death, and was final.

**Fix.** For a minute after the job's end, the first coordinator tries again each second. The case is `tied-job-is-run-again-when-its-machines-only-daemon-is-back`.

**Cost.** If the machine does not come back, the notice comes a minute later. The wait is bounded so that `vp wait` does not hang for a machine that is gone.
