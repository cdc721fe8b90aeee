# core-3003: a kill misses the group that a retried need has made

Found by an independent test of the core.

After `need --retry 1 timeout 60 render &`, or the same with `setsid`, `kill -- -$!` says "no such process" and the frame runs on.

**Cause.** The group has the number of the attempt, and not that of `$!`. `Retrier::heirs_of` (`shell/retrier.cc:171`) bridges the two only if `need` led a group already.

**Test.** `kill-reaches-the-group-that-a-retried-need-has-made`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `retried-need-stands-between-as-timeout-does` asserts what is promised, in place of `kill-reaches-the-group-that-a-retried-need-has-made`.

**Open again.** A stated limit is no fix, so those cases are back, and are expected to fail.
