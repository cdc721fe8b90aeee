# operator-9403: a ticket that was revoked after a backup worked again once that was restored

The manual said that revocations go back with the snapshot.

**Found by** a reading of the restore, after operator-9401.

**Cause.** They are settings in etcd.

**Fix.** The setting that marks a restore counts as a revocation of every user's tickets.

**Cost.** Everybody fetches a new ticket after a restore.

**Test.** `night-of-restores-loses-no-picture-revocation-or-setting`.
