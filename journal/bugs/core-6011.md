# core-6011: refused moves prolong io_getevents

Found by an independent test of the core.

Each refused move starts the timeout of `io_getevents` afresh.

**Cause.** `native/calls/interrupted.cc` makes the call again, and keeps no deadline for it, as `waiting.cc` does for the other timed waits.

**Fix.** `io_setup` pins the program, so its move is refused with no stop.

**Test.** `refused-moves-do-not-prolong-a-wait-for-aio`.
