# guards-9456: a deep folder used up the daemon's descriptors

A job left 17,000 levels in `/dev/shm`. They were never removed, and other users' jobs failed at each sweep. A deep `TMPDIR` or checkpoint stayed too.

**Found by** an independent test of the guards between users.

**Cause.** `remove_all` holds a descriptor for each level, and the agents' own removal gave up at 256.

**Fix.** Both use `os::remove_tree`, which goes 64 levels down, and moves what lies deeper up for another pass.

**Test.** `deep-folder-in-dev-shm-fails-no-other-users-job`.
