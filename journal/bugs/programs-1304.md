# programs-1304: a killed program acted on later input

After the fix of [promises-1005](promises-1005.md), a SIGTERM waited behind a repeated signal while that one's handler read what was written after the kill, and exited with 0.

**Found by** an independent test of that fix.

When a handler is about to fork or get news, a fatal signal now passes the blocked one, as on Linux. The case is `killed-program-does-not-act-on-later-input-behind-a-repeated-signal`.
