# clients-260: a distant workstation could start a job, but never reconnect

With round trips of 300 ms, `vp run` hung when its node died or its connection was reset, and the job lost its client.

**Found by** an independent test of the clients.

**Cause.** A search for a node was given up after 750 ms, with the calls that it had begun, and a call takes three round trips. A node also gave a client only one second to come back after a reset.

**Fix.** Both now allow five round trips more, as does a drain that waits for a client to leave. The round trip is the kernel's measure for the connection, so a stalled process does not lengthen it. It counts for 2 s at most.

**Tests.** `distant-client-reconnects` and `distant-client-keeps-its-job-through-a-reset`.

**Cost.** The job of a distant client that has exited is hung up that much later.
