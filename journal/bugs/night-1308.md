# night-1308: a `need -o` that read an empty pipe on stdin was ended

Cron, ssh and CI give `vp run` such a pipe, and some renderers ask for a key.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [night-1003](night-1003.md) ended any reader, whether or not there was something to deprive it of.

**Fix.** A withheld pipe of the client's is asked. Its end is passed on, and a reader that gets bytes is ended. That then fails the job, since a loop may miss those bytes.
Looking as the need begins would race with the writer's exit.

**Cost.** The reader of a pipe that is open and silent, of an empty file, or of an empty pipe of the job's own making, is still ended.

**Test.** `frame-finds-the-end-of-a-jobs-empty-stdin`.
