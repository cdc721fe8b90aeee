# files-502: an alarm did not always end a wait for a lock

About one alarm in twenty was missed, so a timeout by `alarm` and `flock` hung.

**Found by** an independent attempt to break the fix of [files-222](files-222.md), which caused it on one machine. Between machines it was older.

**Cause.** A waiter made its call anew for each try. A signal that came between two tries ran its handler, and the call went on.

**Fix.** A waiter whose file has a home waits there again. One that waits for another machine sleeps in one call while its agent asks, and makes the call anew only when the lock seems free.

**Test.** `alarm-ends-a-wait-for-a-lock-through-an-inherited-descriptor`. It shows the first half. No case was found that shows the second in a short time.

**Limits.** A signal in the instant in which the call is made anew is taken as if it had come before the call.
