# core-6013: POSIX AIO's signal has the wrong code

Found by an independent test of the core.

The signal for a finished POSIX AIO request has the code `SI_QUEUE`, so a handler that looks for `SI_ASYNCIO` ignores it. A crash handler that queues its signal again loses the code and address.

**Cause.** `value_in` (`native/calls/signals.cc`) keeps only the value of what `rt_sigqueueinfo` is given, and `pack_signal` gives every signal with a value `SI_QUEUE`.

**Fix.** A signal carries the code that its sender gave. A fault that a program queues for itself is left to the kernel: `crash-handler-queues-its-fault-again-with-its-address`.

**Test.** `finished-aio-request-is-signalled-as-such`.
