# programs-520: a detached job read its script after `vp run` had returned

A loop that rewrote `job.sh` and gave it to `vp run --detach` ran some shots twice and others never, with status 0. After `vp run -d "$file"; rm "$file"`, the job could not open it.

**Found by** an independent test of the clients.

**Cause.** The client sends the script's text, but a job with a prologue dropped that, and opened the file later.

**Fix.** The prologue hands the text to the shell that it executes.

**Test.** `detached-job-runs-the-script-that-it-was-given`.

**Limits.** A script of over 32 KiB, one that waits under a default need, and a later attempt of `--retry` still read the file, and the output is opened after the return. So it is with `sh job.sh >log &` on Linux.
