# clients-542: `vp logs` printed another machine's file of the same name

For a job with `--output /tmp/log`, `vp logs` on another machine printed that machine's own `/tmp/log`, with status 0. So did `vp attach` and `vp web`.

**Found by** an independent test of the clients.

**Cause.** The job's record had only the file's path.

**Fix.** If the path is in a local place, the record names the host too. On any other host `vp logs` says where the file is, and gives 1. `vp attach` and `vp web` say so, and do not read it.

**Test.** `logs-prints-no-other-machines-file`.

**Cost.** A job's record and the answer to `attach` each have a new last field. A stored record without it is still read.
