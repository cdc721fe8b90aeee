# programs-241: `sendfile` and `splice` fail on a stream of the cluster

**Found by** a review of the differences from Linux that the documents admitted.

**A partial fix.** For `sendfile` from a real file, the agent reads the source and writes to the stream. It moves the offset only afterwards, so a call that a stop or a move sets aside can begin again.
The case is `program-can-sendfile-to-the-jobs-output`.

**Still open.** Bytes that are taken from a pipe cannot be put back if the write is short, and a real target may block. So the trap refuses the other forms. The failure is loud, and most programs then read and write.
`program-can-splice-to-the-jobs-output` shows it.

A user sees: `splice` gives `EINVAL` on the job's own streams and on another node's pipes, and so does `sendfile` from them.
