# streams-12: Ctrl-C did nothing while the client's own file stalled

The client read and wrote regular files on its only thread.

**Found by** an independent review of version 0.2.0 (f0d7619).

A call on a file that may be on a server is now made on another thread. If it takes over 20 ms the asking node is told to wait. A read leaves the offset alone
until its bytes are handed out, so one that is never collected takes nothing.

Test: the case `ctrl-c-works-while-the-clients-input-file-stalls`. Cost: a thread for each such call. The client's own exit still waits for a stalled output
file, as any program's does.
