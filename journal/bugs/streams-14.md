# streams-14: `poll` never showed a far read-write FIFO or file as readable

A proxy was one end of a pipe. For such a stream it is now a pipe of two pages that is open both ways, which is always writable and is made readable with one
byte. A shortcut takes a pipe of that size for a proxy too.

**Found by** an independent review of version 0.2.0 (f0d7619).

Tests: the cases `poll-sees-a-token-in-a-far-fifo` and `far-file-that-is-open-both-ways-gets-every-write`. Cost: `poll` shows such a FIFO as writable even when it is full.
