# night-2504: a finished shot failed, or was published twice, for a lost helper

It killed the helper as it ended, and never waited for it.

**Found by** an independent test of the mends to retries.

**Cause.** The mend of [night-1102](night-1102.md) took only `wait` for hearing.

**Fix.** `kill` counts too, with any signal. And a parent that fails leaves the verdict to its own.

**Test.** `finished-shot-is-published-once-though-its-helper-was-lost`.
