# operator-3300: etcd goes on from a disk that lacks records, if one other is empty and one is an old copy

Found by an independent test of the mend of [operator-2200](operator-2200.md), which brought it.

A job ended while one member was down. The other two came back with an empty disk and with a copy from before a reboot. `vp cluster up` gave 0, and `vp wait` said "no such job". Before the mend the store waited, as the guide says.

**Cause.** `plan_in_order` (src/cli/guard/standing.cc:23) takes the best disk to be alone only if both others have no log. A copy under a removed ID proves no more than an empty disk.

**Fix.** There is no revival beside a lost disk, unless the best is a restored snapshot.

**Test.** `store-waits-beside-one-empty-disk-and-one-old-copy`.
