# core-6012: a read with RWF_NOWAIT waits

Found by an independent test of the core.

`preadv2` with `RWF_NOWAIT` waits for the job's input or a far pipe.

**Cause.** `as_opened` (`native/calls/transfer.cc`) heeds `O_NONBLOCK` and the flags of `splice`, but not those of `preadv2`.

**Fix.** `as_opened` heeds `RWF_NOWAIT` as it does `O_NONBLOCK`. [clients-6904](clients-6904.md) and [clients-6905](clients-6905.md) are what is left.

**Test.** `read-that-must-not-wait-returns-from-an-empty-pipe`.
