# operator-1101: a node that started after `tmp` was made again took no work

Found while mending [operator-1206](operator-1206.md).

If a cleaner removed `tmp` from the scratch folder, the running nodes made it again and went on. A node that started later took no work until the others had been restarted.

**Cause.** A member's record has a digest of the inode that `tmp` had when it joined.

**Fix.** A node that takes up a new `tmp` leaves a link beside it, `.vp-tmp-INODE`, whose text is the old digest. A node that starts uses that, if the link is root's. One that was quicker than the link takes no work, sees the link within seconds, and starts again.
The inode is in the name so that a copy of the scratch folder does not pass for the original.

**What was considered.** The inode of the scratch folder itself is the same at the root of most file systems. To let a member amend its record would change the protocol.

**Cost.** Each daemon's look every 2 s takes four calls, and not two.

**Test.** `restarted-node-takes-work-after-the-farms-tmp-was-aged`.
