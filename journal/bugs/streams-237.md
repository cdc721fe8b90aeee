# streams-237: a page that is evicted during a write holds up a job's other programs

[The journal of conduits](../conduits.md) had foreseen it.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause,** by reading. The writer faults while the kernel holds the lock of its conduit's pipe, and the agent's sweep waits for that lock.

**Mended** by [pumps](../pumps.md). Each program that the daemon starts has a pipe of its own, and the agent makes its calls on that pipe on another thread. If one is stuck for half a second, only that program and its descendants wait.
The case is `page-that-is-evicted-during-a-write-holds-up-no-other-program`.
