# core-2206: frames that succeeded were also counted as failed

After a coordinator's drain, a job whose four frames gave 0 had 4 done and 3 failed.

**Found by** an independent test of the core.

**Cause.** A node that had lost its seat wrote stale shares. Needs that had begun there and not ended were taken to have been lost between two nodes.

**Fix.** A node with no seat writes nothing, unless it is the job's origin. And nobody draws that conclusion before every node's last report.

**Test.** `frames-that-succeed-are-not-counted-as-failed-after-a-drain`.

**Cost.** None.
