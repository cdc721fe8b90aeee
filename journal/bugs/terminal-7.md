# terminal-7: `tcflush` did nothing

A program discarded what had been typed ahead, and then read it. `TCFLSH` was not trapped, and so flushed only the proxy. The same
held for `TCGETS2` and the three `TCSETS2` requests.

**Found by** an independent review of version 0.2.0 (f0d7619).

All five now go to the client.

`question-is-not-answered-by-discarded-keys` and `program-sets-its-modes-with-termios2` show it.

`SetModes` may now come without modes. `TCXONC` and `TCSBRK` still act on the proxy.
