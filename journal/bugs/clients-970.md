# clients-970: a connection that its node's machine aborted was taken for the client's exit

A workstation's link was down for 3.5 s. Meanwhile the node's kernel aborted the socket, as `ss -K` makes it do. The client could not come back within a second, so its job was hung up. The promise is 60 s.

**Found by** the check of promises. The case is `job-survives-a-reset-on-its-node-while-its-clients-link-is-down`.

**Mended.** Only an end of file or a reset from the peer shows an exit. After any other error the node waits for `client_timeout`, as for a silent machine, and no drain waits with it.
We could have kept the dead session open instead. But one that was a witness would then have gone on vouching for a client that had exited.

A reset that a firewall forges still looks like an exit. `client-that-comes-back-to-a-hung-up-job-says-that-output-was-lost` had relied on this bug for its hang-up, and now uses such a reset.
