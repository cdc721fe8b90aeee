# clients-5406: a detached job takes a list that it lacks for an empty one

Found by an independent test of the fixes to the clients. **Open.**

If a detached job lacks the file on its stdin, a script that first tests `[ -s /dev/stdin ]` or `-f`, or reads as much as `fstat` says, finds it empty, and the job gives 0.

**Cause.** `missing_input` (`src/streams/holder/descriptions.h:54`) looks like an empty stream that is no file, and only a read of it ends the job. Before 030ed170 such a job was refused, gave 126, or was started on the machine that had the file.

**Test.** `detached-job-takes-no-lacking-list-for-an-empty-one`.
