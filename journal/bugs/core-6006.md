# core-6006: a move drops the signals of descriptors

Found by an independent test of the core.

A move drops a folder's `F_NOTIFY`, and a descriptor's `F_SETOWN` and `F_SETSIG` if `O_ASYNC` is not on just then. The program's signals never come.

**Cause.** `native/move/capture_descriptors.cc` refuses only a descriptor with `O_ASYNC`. The owner, the signal and a dnotify mark are neither carried nor looked for.

**Fix.** `F_SETOWN`, `F_SETSIG` and `F_NOTIFY` pin the process, so its move is refused and `vp ps` says why.

**Test.** `moved-program-is-still-signalled-for-its-descriptors`.
