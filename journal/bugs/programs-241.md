# programs-241: `sendfile` and `splice` fail on a stream of the cluster

**Found by** a review of the differences from Linux that the documents admitted.

**A partial fix.** For `sendfile` from a real file, the agent reads the source and writes to the stream. It moves the offset only afterwards, so a call that a stop or a move sets aside can begin again.
The case is `program-can-sendfile-to-the-jobs-output`.

**The trouble with the other forms.** Bytes that are taken from a pipe cannot be put back if the write is short, and a real target may block. To copy them with `tee` and take them afterwards would give two readers the same bytes.

**Mended** (`native/calls/splices.cc`). The call first waits for room, where a signal or a move may interrupt it. Then it takes the bytes, and from there on is not interrupted. A real target is written by the program itself,
from pages that are mapped for the purpose, so its own rights and limits hold. A real pipe gets `PIPE_BUF` bytes a call, which is all that `POLLOUT` promises.
The cases are `program-can-splice-to-the-jobs-output` and `program-can-splice-between-any-of-its-streams`.

**Refused aloud.** `tee` from such a stream, since no home lets a reader look without taking; and a splice from one to a real descriptor in a program with a seccomp filter of its own. Both give `EINVAL`, and `vp run` says why.

**Open.** The system call `tee` is refused on the job's own input and on another node's pipes.
The case `program-can-tee-the-jobs-piped-input` asks for the right result, and is expected to fail.
