# clients-1009: `vp events` omitted a first process that was lost

A job ended with 137 when its first process's node died, and no event said so.

**Found by** an independent test of the clients.

**Cause.** A loss is told by the parent's node, and a first process's end by its own node. This process had neither.

**Fix.** The first coordinator tells of it, when the job is put down to node failure. The event's `node` is null, since a coordinator does not know where the process was.

**Test.** `events-tell-of-a-first-process-lost-with-its-node`.
