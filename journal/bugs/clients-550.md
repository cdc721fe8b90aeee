# clients-550: a terminal that `vp` may not open kept it from relaying signals

If its stdout was another user's pseudo-terminal, which was not its controlling one and was not being read, `vp run` passed on no SIGINT.

**Found by** reading.

**Cause.** The client writes to a terminal through an opening of its own that does not block. Where it could not make one, it wrote through the one that it had inherited, which can block even when it polls ready.

**Fix.** Such a write is made by a thread, as one to a file server is.

**Test.** `ctrl-c-works-beside-an-unread-terminal-of-another-user`.
