# core-6700: a handler that calls sigqueue is overtaken

Found by an independent test of the fix for core-4000.

A handler that passes its signal on to its own process with `sigqueue` or `pthread_sigqueue` is overtaken by the next signal.

**Cause.** Since 7970c4b2, `signals_at_stake` (`native/process/thread.cc:33`) has both calls give way, though the signal that they send may be harmless. The next handler then runs inside the first, before its call.

**Fix.** The mend of [core-4000](core-4000.md) is undone.

**Test.** `handlers-that-pass-signals-on-by-sigqueue-keep-their-order`.
