# core-6000: a failed splice drops its input

Found by an independent test of the core.

If `splice` from the job's input or a far pipe cannot write, as on a full disk, the bytes that it took are gone. A program that tries again leaves a picture with a hole, and gives 0.

**Cause.** `pass_through` (`native/calls/splices.cc`) reads the source before it writes, and nothing is put back. `give_to_real` also answers with the error after it has written a part. Linux takes only what it wrote.

**Fix.** A file's offset is moved back. A pipe's bytes stay with its proxy, and the next read, `splice`, `poll` or `FIONREAD` on that node has them first. The process cannot move until then. If it ends without them the job fails and says why (`input-that-a-failed-read-took-is-passed-on-or-missed-aloud`), as it does if a `splice` from a real pipe cannot write to a far file.

**Test.** `failed-splice-leaves-its-input-in-the-pipe`.
