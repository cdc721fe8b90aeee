# operator-1101: a node that starts after `tmp` was made again takes no work

Found while mending [operator-1206](operator-1206.md). It is open.

If a cleaner removes `tmp` from the scratch folder, the running nodes make it again and go on. A node that starts later takes no work until the others have been restarted, and `vp nodes` blames its scratch.

**Cause.** A member's record has the inode that `tmp` had when it joined.

**What was considered.** The inode of the scratch folder itself is the same at the root of most file systems. A folder kept only for its inode could be taken by any user first. A fix would let a member amend its record.

**Test.** `restarted-node-takes-work-after-the-farms-tmp-was-aged`, which is expected to fail.
