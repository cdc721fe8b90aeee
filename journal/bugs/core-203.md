# core-203: a client got no standby when its farm grew

A `vp run` that had begun on a farm of one machine got its first ticket when nodes were added ([core-302](core-302.md)), but no `vp-standby`. If it was then stopped, and its node died, its job was hung up.

**Found by** an independent attack on the fixes to clients and retries.

The standby was started only as the client attached. It is now started with the first ticket too. The whole story takes 150 s to stage, so the case `client-gets-a-standby-when-its-farm-grows` checks only that there is one.
