# streams-584: writes by `io_submit` scrambled a far file, and reads hung

The call was not trapped, so it used the proxy's pipe. That ignores offsets, and its bytes were sent on as strays, with status 0.

**Found by** an independent test of the clients.

**Fix.** `io_submit` is trapped in a program that holds a stream of the cluster. A read, write or sync of a far file is made at once, at the file's home.
The kernel must still report its completion. So the request is then changed into a write of as many bytes to `/dev/null`, submitted, and put back, while the program's other threads are held.
The program cannot go to the file's home instead, since its ring of events is shared memory.

Tests: `asynchronous-writes-to-a-far-file-land-at-their-offsets` and `threads-copy-a-far-file-with-io-submit`.

Cost: a trap for each such call, and requests on a far file are not asynchronous. A list that mixes far files with other descriptors is taken in parts, as Linux may do, and an error is the call's and not the event's.
A read of a pipe, `RWF_APPEND`, and any such request of a program with its own seccomp filter give `EINVAL`, and `vp run` says why ([streams-411](streams-411.md)).
