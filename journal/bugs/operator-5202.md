# operator-5202: a shot with a local log is not run elsewhere when its machine lacks the mount

Found by an independent test of the mend of [operator-4905](operator-4905.md). **Open.**

If a job's `--output` is on its machine's own disk and that machine has lost the mount of its folder, its next attempt does not run on the machines that have it.

**Cause.** `JobService::run_again` (`daemon/job_service.cc:561`) takes `at_home` for a binding, though a job whose only tie is its log goes on elsewhere.

**Fix.** Only a job that was given its machine's own files waits for that machine's mounts.

**Test.** `shot-with-a-local-log-is-resumed-once-its-machine-has-the-mount`.
