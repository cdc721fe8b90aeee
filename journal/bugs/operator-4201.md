# operator-4201: etcd stays down if a disk from before a restore starts beside a rebooted member

Found by an independent test of the operator's tools.

Both waited for ever beside the running member, and the sound one advised `vp cluster vouch`.

**Cause.** Between two parted histories only the third member decides (`is_outvoted`, src/cli/guard/standing.cc:53), and one that runs answers no roll call. So neither waiter is ahead.

**Open.** Shown by `store-returns-when-a-disk-from-before-a-restore-starts-beside-a-rebooted-member`. It fails on 0.3.0 too.
