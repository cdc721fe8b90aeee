# clients-1405: `vp wait` waits for up to a day if a lost `--retry` job's stopped client is killed

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1209](clients-1209.md). It waits for the next attempt, which only that client could start.

**Open.** No fix has been tried. It is shown by `wait-returns-once-a-stopped-client-has-been-killed`.
