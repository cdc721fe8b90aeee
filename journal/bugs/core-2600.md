# core-2600: ignoring a blocked signal that had come twice never returned

**Found by** `native_hosting`, and by an independent test of the fix of [programs-1305](programs-1305.md), which caused it.

**Cause.** The call gave way to a signal that seemed unblocked. A thread that has only asked is in no ptrace stop, so its mask was read as empty.

**Fix.** The mask is read from `/proc`.

**Tests.** `blocked-signal-that-came-twice-can-be-ignored`, `handler-can-ignore-its-own-signal-that-has-come-again` and `spawned-child-goes-on-after-its-group-is-stopped-and-continued`.
