# clients-1409: with a script of 400 KB, a user's 60th unfinished `--retry` job is refused

**Found by** an independent test of the mends to the clients.

**Cause,** from reading. The mend of [clients-1202](clients-1202.md). The stored script counts against the user's allowance.

**Open.** No fix has been tried. It is shown by `many-retry-jobs-with-a-long-script-are-accepted`.
