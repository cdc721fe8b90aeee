# operator-1208: under `vp limit --memory`, a need that no node could then meet waited for ever

It wanted a GPU, and only a node with none had that memory.

**Found by** an independent test of the operator's tools.

**Cause.** The need's own node judges whether any node could meet it, and only the matcher knew the limit.

**Fix.** That node reads the limit from the job's record: every 2 s while the job has needs in its queue, and before it fails one for its memory.

**Cost.** Those reads.

**Test.** `memory-limit-that-no-suitable-node-has-is-not-waited-for`.
