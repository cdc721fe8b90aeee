# operator-4900: a retried job whose machine boots slowly writes under a bare mount point

The job gives 0, and its picture is not on the server. Its own machine was away for over two minutes, and mounted the server just after its daemon had started.

**Found by** an independent test of the mend of [operator-3010](operator-3010.md), which brought it.

**Cause.** `JobService::run_again` (`daemon/job_service.cc`) counts its 120 s for mounts from the job's end. They can now be over before the machine is back.

**Fix.** That mend was undone. [operator-4905](operator-4905.md) is the same fault after a short reboot.

**Test.** `retried-job-waits-for-the-mount-of-its-own-machine-that-boots-slowly`.
