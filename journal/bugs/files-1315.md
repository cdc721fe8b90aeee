# files-1315: closing a locked stdout flushes nothing

Closing a locked stdout flushes nothing.

**Found by** an independent test of the mends to shared files.

**Cause,** from reading. `move/startup.cc:51`.

**Open.** No fix has been tried. It is shown by `frame-that-closes-its-locked-output-has-flushed-its-files`.
