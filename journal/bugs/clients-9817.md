# clients-9817: a repeated vp kill --job NAME killed the job that had taken the name

Found by an independent test of the clients. **Mended.**

**How it showed.** The repeat had the same `--request-id`, and the new job ended.

**Cause.** The name was looked up again, and the call's ID depends on its target.

**Fix.** With `--request-id` and a name, `vp` looks among the jobs of that name for one that has had this call. An ID that `vp` has made up carries the job's number, and a named job's record has the hashes of its callers' own.

**Cost.** Such a call lists all jobs first.

**Test.** `repeated-kill-spares-the-job-that-has-taken-the-name`.
