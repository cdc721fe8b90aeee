# clients-270: Ctrl-C did not reach a job whose log was on a stalled FUSE server

With `vp run shot >log 2>&1` and the log's server stalled, Ctrl-C and SIGTERM did nothing, though the shot was not writing.

**Found by** an independent attack on the fix of [clients-261](clients-261.md).

**Cause.** At Ctrl-C, and at the job's first use of its terminal, the client asked whether its streams were terminals. FUSE sends that question to the server, and the thread that relays signals waited for it.

**Fix.** The client asks at its start, and keeps the answers.

**Test.** `ctrl-c-works-while-the-server-of-the-clients-log-stalls`. **Cost.** None.

[clients-271](clients-271.md) has what is left.
