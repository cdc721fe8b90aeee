# clients-1201: a detached job ran a later script of the same name

A loop that wrote `job.sh` and submitted it with `vp run --detach` ran another shot's script, or none, with status 0, if the script was for bash or had over 32 KiB.

**Found by** an independent test of the clients.

**Cause.** Only scripts for vsh were sent with the job. Any other was read after `vp run` had returned.

**Fix.** [It is taken when the job is submitted](../submitted-files.md). A script of over 3 MiB is refused.

**Test.** `detached-job-runs-the-bash-script-that-was-submitted`, `detached-job-has-the-script-and-input-that-were-submitted`.
