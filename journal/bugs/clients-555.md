# clients-555: a write succeeded though the client's reader had gone

With `vp run -c 'cat part && rm part' | upload`, where `upload` had already failed, `cat` succeeded and the part was removed, with status 0.

**Found by** an independent test of the clients.

**Cause.** The client answered a write to a pipe before it tried to make it.

**Fix.** It tries first, if the write waits for its answer. The case is `part-is-kept-if-the-clients-reader-has-already-gone`.

**A closed output.** With `vp run ... >&-` the job's writes succeeded too, since the client puts `/dev/null` there so that its connection does not take the number.
The job now begins without a stdout or stderr that its client began without. The case is `part-is-kept-if-the-clients-output-is-closed`.
The client says so in one more variable of the launch, which the node takes out. No message's layout has changed. `vp attach` does not give such a job the stream.

**Open at 2262ee74.** A shell's `echo` to a pipe is still written behind, even as a condition. The case is `line-is-kept-if-the-clients-reader-has-already-gone`.

**A failed attempt.** A builtin whose status is tested was made to wait for any stream of the client's but a terminal, as it does for a file. That case passed, and so did the simulated tests of streams and clients.
But with stdout a pipe, and the client killed, a script under `set -e` with `trap 'echo saving; echo "frame 90" >checkpoint; exit' HUP` then died at its first `echo` and saved nothing. Today it saves its work.
That trades one loss for another, so it was not kept.

**Mended.** A builtin's status is confirmed before anything reads it, as for [clients-262](clients-262.md). The trap that the failed attempt killed now [writes to a file](clients-546.md).
