# clients-5406: a detached job takes a list that it lacks for an empty one

Found by an independent test of the fixes to the clients.

If a detached job lacks the file on its stdin, a script that first tests `[ -s /dev/stdin ]` or `-f`, or reads as much as `fstat` says, finds it empty, and the job gives 0.

**Cause.** A file that the job lacked looked like an empty stream, and only a read of it ended the job.

**Fix.** [It is taken when the job is submitted](../submitted-files.md). If it cannot be given to an attempt, that gives 126 before the script begins.

**Test.** `detached-job-takes-no-lacking-list-for-an-empty-one`.
