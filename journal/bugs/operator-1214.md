# operator-1214: `memory = "120"` made a node of 120 bytes

Found by an independent test of the operator's tools.

The node took frames and killed them.

**Cause.** The setting had no least size.

**Fix.** A size under 1 MiB is refused, as it is in `need -m` and `vp limit`.

**Tests.** `node-memory-without-a-unit-is-refused`.

**Cost.** None.
