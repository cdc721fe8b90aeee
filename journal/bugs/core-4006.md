# core-4006: tgkill for a first thread reaches another

Found by an independent test of the core.

A signal that `tgkill` sends to another process's first thread goes to any thread that does not block it, and can kill the process.

**Cause.** `kill_thread` (`native/calls/signals.cc`) sends it to the whole process, since the core knows no threads. Only later threads go by `signal_thread_of`.

**Fix.** The signal joins the process's queue with a mark, and the gate sends it to the first thread.

**Test.** `signal-for-a-first-thread-reaches-no-other`.
