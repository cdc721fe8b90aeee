# guards-9458: a node's owner could keep operators from draining it

The owner sent a turn of 1,000,000,000, and root's later drains counted as earlier.

**Found by** an independent test of the guards between users.

**Cause.** Any turn was believed.

**Fix.** One that the node has not given is refused.

**Test.** `owner-cannot-keep-an-operator-from-draining`.
