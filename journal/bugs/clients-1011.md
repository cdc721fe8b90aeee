# clients-1011: `vp usage` exceeded the sum of `vp frames`

A finished job's usage grew when its frames' node died later. The promise check had seen the same (known-6).

**Found by** an independent test of the clients.

**Cause.** That of [clients-1010](clients-1010.md): the guess ran from the grant to when the parent heard of the end.

**Fix.** The same.

**Test.** `usage-stays-the-sum-of-a-finished-jobs-frames`.
