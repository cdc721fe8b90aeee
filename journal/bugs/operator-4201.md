# operator-4201: etcd stays down if a disk from before a restore starts beside a rebooted member

Found by an independent test of the operator's tools.

Both waited for ever beside the running member, and the sound one advised `vp cluster vouch`.

**Cause.** Between two parted histories only the third member decides (`is_outvoted`, src/cli/guard/standing.cc:53), and one that runs answers no roll call. So neither waiter is ahead.

**Open.** Shown by `store-returns-when-a-disk-from-before-a-restore-starts-beside-a-rebooted-member`. It fails on 0.3.0 too.

**Loud, and not mended.** Since [founding and restoring are commands](../restoring-etcd.md), such a disk counts as empty, and the sound member's advice is right: one `vouch` brings the store back, as `store-names-the-way-back-beside-a-disk-from-before-a-restore` shows.

**Why no fix keeps that one mended.** Call the member that runs A, the rebooted one B, and the one with no usable disk C. The case's history leaves A and B with equal logs, and so does this one:
A is cut off, B and C confirm a write, and then both reboot, C with no usable disk and B with a copy from before that write.
A and B hold the same bytes in both histories, and hear the same from C. So a rule that starts the store in the first also starts it in the second, without a write that was confirmed. That is [operator-4206](operator-4206.md).
Only the operator knows whether B's disk was put back, and `vouch` is how it says so.

A second reader checked this: if B led, B and C can confirm a write the instant that A is cut off, so no bound on time helps A. They also ran the history in which *both* other disks are copies. That has the same bytes as a power cut, so the store starts and forgets a job, and the fault model now says so.
