# guards-1007: a stranger could stop a job's removed files from being kept

If another user made `$TMPDIR-removed` first, a file that the job removed had no name on the server, and other machines' reads of it failed.

**Found by** reading, while [guards-1001](guards-1001.md) was mended.

**Cause.** That name follows from the `TMPDIR`'s, which anybody can list.

**Fix.** An agent that cannot have that folder makes one with a random suffix, and sets the `TMPDIR`'s sticky bit. Only then does the job's removal list the scratch folder, and it passes over whatever is not the user's own.

**What failed.** Keeping the files inside the `TMPDIR` let the job see them ([clients-1303](clients-1303.md)). To make a folder with a hashed name before each `TMPDIR` was rejected, since every job would pay for it.

**Cost.** One more `lstat` at a job's end. If a job that was so attacked resets its `TMPDIR`'s mode, its spare folder stays behind, private to its user.

**Tests.** `strangers-folder-in-scratch-costs-a-job-no-removed-file` and `job-leaves-no-removed-file-though-a-stranger-took-a-name`.
