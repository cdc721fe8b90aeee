# core-2601: a signal behind a masked one was still lost when a handler called `system`

**Found by** an independent test of the fix of [programs-1305](programs-1305.md).

**Cause.** The gate sent the signal while the thread was already in `sigaction`. The core no longer had it, so the call went on, and the kernel discarded it.

**Fix.** The call also gives way to a signal that has been sent and not yet taken.

**Test.** `signal-behind-a-masked-one-is-not-lost-when-a-handler-calls-system`.

**Cost.** Behind a masked signal the call waits for up to a second: see [programs-1102](programs-1102.md).
