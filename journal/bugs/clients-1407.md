# clients-1407: `vp wait` is up to 110 s late if `vp run --retry` dies with its script's node

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1209](clients-1209.md). It waits for the client to return and start the next attempt.

**Open.** No fix has been tried. It is shown by `wait-returns-when-the-client-dies-with-its-script`.
