# operator-4905: a retried job does not wait for its rebooted machine to mount the farm's server

The job was given a file on that machine's own disk. It either gives 0 with its picture under the bare mount point, or does not find that file and gives 1.

**Found by** an independent test of the mend of [operator-3010](operator-3010.md). It is older than that.

**Cause.** By reading, `JobService::run_again` (`daemon/job_service.cc`) waits only until each mount is on some machine, though a tied job can run only on its own.

**Fix.** A job that is bound to its machine waits two minutes for that machine's own report to have the mounts that it had. If its directory's is still missing, it is given up aloud.

**Test.** `retried-job-waits-for-its-rebooted-machine-to-mount-the-farms-server`.
