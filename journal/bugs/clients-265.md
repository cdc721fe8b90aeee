# clients-265: an empty stdin was a pipe inside the job

Under `vp run ... </dev/null`, and in every detached job, `[ -p /dev/stdin ]` was true. A script that takes its list from stdin if that is a pipe did nothing, with status 0.

**Found by** an independent test of the clients.

**Cause.** A client's stdin was a terminal, a regular file, or else a pipe.

**Fix.** Such a job's stdin is `/dev/null`.

**Test.** `empty-input-is-no-pipe`.

**Cost.** As under `nohup`, it stays so: `vp attach` gives such a job no input. To keep the client's channel and show it as a device would trap every `stat` of nearly every program.
In the request that starts a job, the kind of a stream has a fourth value.
