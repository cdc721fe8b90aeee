# core-6005: a writer is given a wrong count of unread bytes

Found by an independent test of the core.

`FIONREAD` on the job's piped stdout, or on a far pipe's write end, gives 0 or 4,096 whatever is unread. A writer that waits for its reader to catch up goes on too early, or never.

**Cause.** `count_input` (`native/calls/transfer.cc`) leaves a write end to the kernel, which counts what is in the pump: nothing, or its plug.

**Fix.** The pipe's home, or the client, is asked for a write end too.

**Test.** `writer-can-count-the-unread-bytes-of-its-pipe`.
