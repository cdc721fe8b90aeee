# programs-1305: a signal that waits for a handler is lost if that handler calls `system`

**Open.** **Found by** an independent test of the fix of [promises-1005](promises-1005.md). Version 0.3.0 has it too.

SIGINT waits in the core while a handler runs. By reading: `system` then sets it to be ignored, and `SignalGate::discard` drops it, where Linux would have delivered it already. No fix was tried.
The case is `signal-is-not-lost-when-an-earlier-handler-calls-system`.
