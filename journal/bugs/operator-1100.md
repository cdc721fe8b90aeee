# operator-1100: an etcd disk from before a restore wins when all members start together

Found while mending [operator-1200](operator-1200.md). It is open.

All members are put back from an early copy. Later all are stopped, and one alone is put back from a copy that was made between that one and the restore. If its log is the longest, records confirmed since the restore are lost.

**Cause.** Members that wait together compare only the ends of their logs, and nothing on a disk says which history it is of.

**What was considered.** Letting two members outvote the third is wrong when one of the two lags and the other is an old copy. A random mark at each start would show that two logs have parted, but not which was abandoned. Dates would rest on clocks.

**Test.** `status-survives-a-start-of-all-etcd-with-one-disk-from-before-a-restore`, which is expected to fail.
