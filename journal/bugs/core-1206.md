# core-1206: it can give EINTR in a move

It can give EINTR in a move.

**Found by** an independent test of the core.

**Cause,** from reading. `native/process/process.cc` `advance` delivers signals before the call that the move interrupted is made again.

**Open.** No fix has been tried. It is shown by `moved-parent-gets-the-status-that-it-was-waiting-for`.
