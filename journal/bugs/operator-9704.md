# operator-9704: frames that wait for a removed tag fail when their script's machine is drained

Found by an independent test of the operator's tools.

**Promise.** What waits for a tag that is removed goes on waiting. A drain that gives 0 harms no job.

**How it shows.** The only GPU machine loses its tag for a while, and a shot's frames wait. Any time later, the script's machine is drained. Every queued frame then gives 1, "no node has 1 core, tag gpu", in spite of `--retry` on the frames and on the job. The drain gives 0. `vp requeue` of a running frame also failed it, once its script had moved.

**Cause.** The leave to wait is a set in the memory of the node that had the need queued when the tag went (`KnownNodes::exceptions_`, filled by `Room::review_queue`). On another node, `Room::obstacle` finds no machine and no exception.

**Elsewhere.** By reading: after `vp tag --unexpect`; after a forgotten machine's number has been given to another; and for a running frame that is evicted or retried while its node has nothing else queued, since an empty queue ends the exceptions.

**Fix.** The view names each tag that `vp tag` has taken from its last node, and a need that has waited for one goes on waiting on any node. To excuse every tag that no machine has was tried first, and also excused a machine that had returned without it.

**What is left.** A frame's next attempt is judged anew, and so is a need that is too large for the machines that still have the tag.

**Test.** `frames-that-wait-for-a-removed-tag-outlast-a-drain`.
