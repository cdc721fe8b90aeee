# operator-4206: etcd goes on beside an empty disk and a copy from before a power cut

Found by an independent test of the operator's tools.

As in [operator-3300](operator-3300.md), but the reboot since the copy was that of all three members. `vp cluster up` gave 0, and `vp wait` said "no such job".

**Cause.** When all three reboot, the best two keep their IDs (`compare_with_waiters`, src/cli/guard/guard.cc:203-218). So the copy passes `can_elect` (standing.cc:17), and looks like a disk that lags.

**Fix.** An empty disk is no lesser log, so the store waits, and names `vp cluster vouch`. See [the reasons](../restoring-etcd.md).

**Test.** `store-waits-beside-one-empty-disk-and-a-copy-from-before-a-power-cut`.
