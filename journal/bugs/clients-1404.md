# clients-1404: under `vp run --retry shot >report`, frames with `-o` wait while the client is paused

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1203](clients-1203.md). Each asks the client to keep its output.

**Fix.** That of [clients-1402](clients-1402.md), which takes the call out.

**Test.** `silent-frames-go-on-while-their-client-is-away`.
