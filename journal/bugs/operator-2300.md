# operator-2300: an empty etcd disk beside two restored ones answered from an empty database

Found by an independent test of the mend of [operator-1201](operator-1201.md).

A snapshot was restored on two members, and the third started empty. Once that one led, `vp wait` said "no such job".

**Cause.** After a restore no member has run, so the empty one took itself for the last founder of a new cluster. A founder's log equals a restored one, so it was never sent the database.

**Fix.** The roll call tells who is just restored. An empty member that hears of one marks itself, on its disk, as having to join. One that has heard nobody wait is no founder either.

To let every last founder join as a learner would be simpler, but each new cluster would then begin with only two voters.

**Tests.** `status-survives-a-restore-beside-one-empty-etcd-disk`, and `status-survives-an-empty-etcd-disk-beside-two-restored-members` from another test that found it too.

**Cost.** None.
