# streams-237: a page that is evicted during a write holds up a job's other programs

[The journal of conduits](../conduits.md) had foreseen it.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause,** by reading. The writer faults while the kernel holds the lock of its conduit's pipe, and the agent's sweep waits for that lock.

**Still open.** The agent would have to read conduits on other threads. No fix was built. The case is `page-that-is-evicted-during-a-write-holds-up-no-other-program`.
It sends the job's output to a pipe, since a job now has the real `/dev/null`, which takes no conduit.

A user sees: if a page of a busy writer's buffer is evicted during its `write`, and must be read again from a stalled file server, the job's other programs on that node stand still too.
