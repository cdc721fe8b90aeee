# clients-555: a write succeeded though the client's reader had gone

With `vp run -c 'cat part && rm part' | upload`, where `upload` had already failed, `cat` succeeded and the part was removed, with status 0.

**Found by** an independent test of the clients.

**Cause.** The client answered a write to a pipe before it tried to make it.

**Fix.** It tries first, if the write waits for its answer. The case is `part-is-kept-if-the-clients-reader-has-already-gone`.

**Still open.** A closed stdout is replaced by `/dev/null`, so that the connection to the node does not take its number. The job would have to begin without that descriptor, which has not been tried.
The case is `part-is-kept-if-the-clients-output-is-closed`.
A shell's `echo` to a pipe is still written behind, even as a condition. To make that wait has not been tried: `line-is-kept-if-the-clients-reader-has-already-gone`.

A user sees: with `vp run ... >&-` the job's writes succeed and go nowhere, so `cat part && rm part` loses both, with status 0. So does a shell's first `echo` into a pipe whose reader has already gone.
