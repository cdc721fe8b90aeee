# clients-1405: `vp wait` waits for up to a day if a lost `--retry` job's stopped client is killed

**Found by** an independent test of the mends to the clients.

**Cause.** The mend of [clients-1209](clients-1209.md). It waits for the next attempt, which only that client could start.

**Fix.** The next attempt is called off once the client is known to have exited. Its standby says so, or else the first coordinator finds it out, by asking a node of the client's machine every 10 s. A wait for a stopped client that has only fallen silent now ends after its day; it used to begin that day again.

**Test.** `wait-returns-once-a-stopped-client-has-been-killed`.

**A wrong guess.** The standby's word alone was not enough, since a client beside several nodes has no standby.
