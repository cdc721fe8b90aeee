# clients-541: `vp attach` could not follow a rerun once its machine's only node had died

It gave 75, and said that no node was running.

**Found by** an independent test of the clients.

**Cause.** Each attempt has a connection of its own. `vp run --retry` handed its ticket on to the next, but `vp attach` did not.

**Fix.** It does so too.

**Test.** `attach-follows-a-rerun-when-its-only-node-dies`.
