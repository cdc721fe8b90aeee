# files-1100: appends to a log that another machine had renamed failed

Found by `seeded-changes-to-shared-files-look-as-on-one-kernel`, with seed 1.

An append through a descriptor that was older than the rename gave `EOPNOTSUPP`, or failed the job.

**Cause.** A second opening of a log, and the log's way to its keeper, went by the path that the opener's kernel still gave it.

**Fix.** If that path misses, the file is asked for by its inode: among the agent's own descriptors, and then in the same folder. A log that has left its folder still fails aloud.

**Test.** That seeded test.

**Cost.** A listing of the folder, only after a miss.
