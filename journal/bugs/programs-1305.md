# programs-1305: a signal that waited for a handler was lost if that handler called `system`

**Found by** an independent test of the fix of [promises-1005](promises-1005.md). Version 0.3.0 has it too.

**Cause.** SIGINT waited in the core while a handler ran. `system` then set it to be ignored, which discarded it. Linux would have delivered it by then.

**Fix.** A `sigaction` that would discard an unblocked signal gives way to it, as a fork does, and is then made again.

**Test.** `signal-is-not-lost-when-an-earlier-handler-calls-system`.

**Cost.** Such a call waits a millisecond, or up to a second behind another thread's handler.
