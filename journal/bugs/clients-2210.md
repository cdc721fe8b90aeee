# clients-2210: `vp kill` of a `--retry` job waited in silence while etcd was down

**Found by** an independent test of the clients.

**Cause.** It waited with no limit for the store to note that the next attempt was called off.

**Fix.** After 30 s it gives 75. The note is still stored when etcd returns.

**Test.** `kill-of-a-retried-job-answers-while-etcd-is-down`.

`vp resume` and `vp run --detach` still wait for the store, and then succeed.
