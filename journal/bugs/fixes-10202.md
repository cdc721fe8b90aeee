# fixes-10202: a signal waited two minutes for a handler that had been left by `siglongjmp`

Found by an independent test of the fixes.

**How it shows.** A program leaves a handler by `siglongjmp`, and then waits in a write for a slow reader of the job's output. `vp kill -s USR2` gives 0, but 20 s later its handler has not run.
A caught TERM waited 10 s, which is longer than the usual grace. Both came within a second before handlers were excused for their writes.

**Cause.** The gate counts a handler that was left by a jump until the wait for it is over, and `is_excused` now stops that clock while the thread writes to a stream with no room: for up to two minutes from the first signal.

**Fix.** A thread is excused only while it masks a signal that it did not mask before its handler began.

**Cost.** A handler with `SA_NODEFER` and an empty mask cannot be told from one that has jumped, so a later signal passes it after a second, as at 0.4.0.

**Test.** `signal-does-not-wait-for-a-handler-that-was-left-by-longjmp`.
