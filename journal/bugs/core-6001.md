# core-6001: a read that gives EFAULT drops its input

Found by an independent test of the core.

A `read` from the job's input or a far pipe that gives `EFAULT` loses those bytes. On Linux they stay for the next read.

**Cause.** `read` and `read_borrowed` (`native/calls/transfer.cc`) take the bytes from the stream, and drop them if `scatter` fails.

**Fix.** None yet.

**Test.** `read-into-a-protected-buffer-takes-no-input`.
