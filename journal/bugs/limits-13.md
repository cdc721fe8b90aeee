# limits-13: stopping a drained node failed a new job

A client sent `run`, which cannot be repeated, to any node, and learned of a drain only from the answer. If the drained node was stopped just then, `vp run` gave 75, "it may have begun".

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

The client now first asks `may run`, which can be repeated anywhere. A draining node says no. One that has said yes does not finish a drain until the `run` has come, or 2 s have passed.
We did not put this in the greeting, whose format older clients depend on.

The case is `stopping-a-drained-node-costs-no-job-its-start`. Each start costs one more round trip to the client's node.

`tests/faults/known_answers.py` no longer excuses such a start.
