# clients-1202: a job's next attempt ran a later script of the same name

After a node's failure, the job for sh010 rendered sh020, whose script had since been written under the same name, and gave 0.

**Found by** an independent test of the clients.

**Cause.** The script's text was not in the stored request.

**Fix.** It is stored, as a new field, and a foreground job's prologue hands it on too, as does a default need. A request without it reads the file, as before. `vp resume` still reads the file, since users mend a script and then resume.

**Test.** `retried-job-runs-the-script-that-was-submitted`.

**Cost.** A `--retry` job's record is larger by its compressed script, unless that is [long](clients-1409.md).

**Left.** The scripts of [clients-1201](clients-1201.md) that are not sent are read anew by each attempt.
