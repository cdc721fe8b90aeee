# operator-2200: copies of etcd's data folders do not start if a member rebooted between them

Found by an independent test of the operator's tools.

Each machine in turn was shut down, copied and booted. With all three put back, etcd never had a majority.

**Cause.** The mend of [operator-1200](operator-1200.md) gives a member a new ID at each reboot, so the newest copy has removed the other two. Release 0.3.0 passes.
That mend stays, since its bug lost confirmed records in silence.

**Fix.** As for [operator-2301](operator-2301.md): the newest copy keeps its log, and another member takes the ID that this log has for it. A member that is ahead of one other now waits until it has seen the third, or the second newest copy would start first and be removed.

**Tests.** `store-returns-from-copies-made-before-each-members-reboot` and `store-returns-from-copies-of-busy-members-that-start-one-by-one`.

**Cost.** Two old copies beside a disk that lags are now taken for such a restore even if they are from before a reboot, as other old copies always were. No disk then has the missing records.
