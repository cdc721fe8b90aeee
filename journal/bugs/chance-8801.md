# chance-8801: a line on a terminal was torn when the kernel kept its writer for a moment

Another thread's line came between the two halves of one `write`. On Linux the terminal's lock prevents that.

**Found by** reading, after [a rare failure](../chance-failures.md#a-torn-line-on-a-flooded-terminal) of `native_output`.

**Cause.** A pump that halts interrupts its writers, and undoes a write that this has cut short. After eight looks it gave up on a thread in state D, though that thread might be halfway through such a write, in a page fault or at a lock.

**Fix.** The terminal's pump waits while any thread that has not stopped may be in a write to it. A thread that is blocked in another call is not awaited.
The pump also halts before an interruption whenever the terminal has bytes, and not only if some have passed in the last 100 ms, since an agent may be starved for longer.

**Not mended.** The wait ends after a second, since the writer's bytes may be on a file server that has stalled.

**Test.** `SlowPage` in `native_output`, whose line has its second half on a stalled server. No test fails without the earlier halt.
