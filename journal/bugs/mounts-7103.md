# mounts-7103: a next attempt waits on a machine that lacks an ignored mount

Found by `next-attempt-passes-over-a-machine-that-lacks-the-projects-mount`, once folders were [declared](../shared-folders.md). 9c80b441 passed over that machine.

If a job's directory is on a mount that the farm ignores, its next attempt can begin on a machine that lacks it. It waits there for its directory, with a notice, though other machines have it.

**Cause,** by reading. The first shell avoided such machines by the nodes' gossip of their mounts, which is gone. A folder that is declared for a tag may fare the same.

**Fix.** While its directory is missing, the attempt's first shell looks for it on up to 16 other machines, and stays on the first that has it. A job that is tied to its machine only waits. So nobody has to know which machine has which mount.
If only a few machines of a large farm have the folder, those 16 may all lack it. It then waits, and says so, as before.

**Test.** `next-attempt-passes-over-a-machine-that-lacks-an-ignored-mount` is the case as it was. The original now declares the folder, and passes.
