# core-3004: a parent does not hear that a retried need has stopped itself

Found by an independent test of the core.

If the command of a `need --retry` stops itself, its launcher is never told, and a wait for that stop hangs.

**Cause.** `Retrier::collect_attempt` (`shell/retrier.cc:47`) waits only for the end of the attempt, so `need` does not stop with it.

**Test.** `parent-hears-that-a-retried-need-has-stopped-itself`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-need-stands-between-as-timeout-does` asserts what is promised, in place of `parent-hears-that-a-retried-need-has-stopped-itself`.

**Open again.** A stated limit is no fix, so those cases are back, and are expected to fail.
