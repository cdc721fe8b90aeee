# core-6001: a read that gives EFAULT drops its input

Found by an independent test of the core.

A `read` from the job's input or a far pipe that gives `EFAULT` loses those bytes. On Linux they stay for the next read.

**Cause.** `read` and `read_borrowed` (`native/calls/transfer.cc`) take the bytes from the stream, and drop them if `scatter` fails.

**Fix.** A file's offset is moved back. A pipe's bytes stay with its proxy, and the next read, `splice`, `poll` or `FIONREAD` on that node has them first. The process cannot move until then. If it ends without them the job fails and says why (`input-that-a-failed-read-took-is-passed-on-or-missed-aloud`), as it does if a `splice` from a real pipe cannot write to a far file.

**Test.** `read-into-a-protected-buffer-takes-no-input`.
