# operator-4205: etcd goes on from a stale disk and erases a newer snapshot, if the third disk is empty

Found by an independent test of the operator's tools.

A job ended while one member was down, and a snapshot was taken. Both other disks were lost, and one was given the snapshot. `vp cluster up` gave 0, and `vp wait` said "no such job".

**Cause.** A restored log is the shortest, so the stale disk is the best. `plan_in_order` refuses a revival beside the lost disk, but the best starts alone all the same (src/cli/guard/guard.cc:217), and `second_unheard_source` (guard.cc:192-200) then seconds it. That undoes the mend of [operator-3300](operator-3300.md).

**Fix.** A member does not start while one other waits restored and the third waits empty. The store then waits, as the guide says of two lost disks, and the snapshot's data stays.

**Test.** `store-does-not-go-on-from-a-stale-disk-beside-a-restored-and-an-empty-one`.
