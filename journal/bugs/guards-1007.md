# guards-1007: a stranger can stop a job's removed files from being kept

If another user makes `$TMPDIR-removed` first, a file that the job removes has no name on the server, and other machines' reads of it fail.

**Found by** reading, while [guards-1001](guards-1001.md) was mended.

**Cause.** That name follows from the `TMPDIR`'s, which anybody can list.

**What failed.** Keeping the files inside the `TMPDIR` instead let the job see them ([clients-1303](clients-1303.md)).
Not tried: a name that cannot be guessed until the `TMPDIR` exists, made before it, at two more requests to the server for each job.

**Open.** `strangers-folder-in-scratch-costs-a-job-no-removed-file`.
