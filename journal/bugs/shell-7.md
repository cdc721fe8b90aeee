# shell-7: `vp shell` spoilt the file that `VP_HISTORY` named

libedit's save empties the file and sets its mode to 600, be it the null device or another shell's history.

**Found by** an independent review of version 0.2.0 (f0d7619).

History is now saved only to a name that was free, or to a regular file that was empty or that libedit could load.

Test: `history-spoils-no-other-file`.
