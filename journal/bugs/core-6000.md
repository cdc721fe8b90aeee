# core-6000: a failed splice drops its input

Found by an independent test of the core.

If `splice` from the job's input or a far pipe cannot write, as on a full disk, the bytes that it took are gone. A program that tries again leaves a picture with a hole, and gives 0.

**Cause.** `pass_through` (`native/calls/splices.cc`) reads the source before it writes, and nothing is put back. `give_to_real` also answers with the error after it has written a part. Linux takes only what it wrote.

**Fix.** None yet.

**Test.** `failed-splice-leaves-its-input-in-the-pipe`.
