# core-202: a workstation's `vp run` could not turn to nodes that its ticket lacked

When every node of its saved ticket was down, the client hung, and its job was hung up, though the job ran on a node that had been added since.

**Found by** an independent attack on the fixes to clients and retries.

Such a client now asks for the list of nodes each time that it attaches, and searches among those too. The case is `workstation-finds-a-node-that-was-added-after-its-ticket`.
It costs a listing of the nodes, which nothing waits for. A node that joins later is known only from the client's next attachment.
