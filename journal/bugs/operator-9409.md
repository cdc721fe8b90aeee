# operator-9409: a backup of an earlier release is not known for a backup

Found by a reading of [the fix for restores](../restores-begin-a-cluster.md). **Open.**

If a snapshot that was taken under 0.4.0 or earlier is restored, its unfinished `--retry` jobs run again by themselves, and tickets that were revoked since work again.

**Cause.** A restore is known by etcd's cluster ID, which earlier releases did not note in the charter. Without it the store looks just as it does at an upgrade, where those jobs must go on.

**Not built.** `vp cluster restore` could run a scratch etcd on the snapshot, and write a mark into it. That is a second mechanism, for the time between an upgrade and the next backup. To guess from etcd's log being shorter than its revision would also catch every farm that was restored long ago.
The upgrade's steps end with a new backup, which narrows the window and is no fix.

**Test.** `restore-of-an-earlier-releases-backup-begins-no-job`.
