# clients-1407: `vp wait` is up to 110 s late if `vp run --retry` dies with its script's node

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1209](clients-1209.md). It waits for the client to return and start the next attempt.

**Fix.** That of [clients-1405](clients-1405.md). A client whose whole machine is silent still has `client_timeout`, since it may return and run the job again.

**Test.** `wait-returns-when-the-client-dies-with-its-script`.
