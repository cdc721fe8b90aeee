# operator-1204: a drained node opened when its scratch came back

Found by an independent test of the operator's tools.

The node took frames after `vp drain` had given 0, and switching it off killed them.

**Cause.** The daemon executes itself again when its scratch changes, and forgot the drain.

**Fix.** It passes the drain to its successor, which joins closed.

**Tests.** `drained-node-stays-closed-when-its-scratch-comes-back`.

**Cost.** None.
