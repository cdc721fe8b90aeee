# operator-2200: copies of etcd's data folders do not start if a member rebooted between them

Found by an independent test of the operator's tools. **Open.**

Each machine in turn was shut down, copied and booted. With all three put back, etcd never had a majority.

**Cause.** The mend of [operator-1200](operator-1200.md) gives a member a new ID at each reboot, so the newest copy has removed the other two. Release 0.3.0 passes.
That mend stays, since its bug lost confirmed records in silence. This one is loud, and one copy's database can be restored on all three.

**To try.** As for [operator-2301](operator-2301.md).

**Test.** `store-returns-from-copies-made-before-each-members-reboot`.
