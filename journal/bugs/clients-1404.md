# clients-1404: under `vp run --retry shot >report`, frames with `-o` wait while the client is paused

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1203](clients-1203.md). Each asks the client to keep its output.

**Open.** No fix has been tried. It is shown by `silent-frames-go-on-while-their-client-is-away`.
