# streams-155: two unrelated logs with one inode number share a keeper, whoever's they are

This came with the fix of [streams-83](streams-83.md), which is kept, since lost lines are worse. The jobs that began on one machine find a log's keeper by its inode number alone.
So a log is sent to the node where another user's job has a file with that number on another file system. By reading, the same holds for a number that is used again while the job that had the removed file still has programs on that node.
The appends keep their own job's rights. But they wait for that node, and a program that can have no proxy fails its job.

**Found by** [an independent attack on the fix of streams-83](../readings/logs-and-older-files.md).

**Open at 2262ee74.** The key needs something that all machines agree on and that never changes. A file server may give no time of birth, and each machine numbers its mounts itself.
The file's owner or mode would do until somebody changed it: one log would then have two keepers, and lose lines without a word. None of these was built.
The case is `another-users-file-with-the-same-inode-number-does-not-fail-a-job`.

**Mended.** A log is [known by its mount's path too](../log-keepers.md). Two mounts of one FUSE program cannot be told apart. That is a **stated limit**, since it only delays, or fails aloud.

**Mended.** On FUSE a log is known by the marker of its [declared folder](../shared-folders.md#the-file-server-as-a-worker) too. Ignored mounts of one FUSE program are still not told apart. The test is `another-users-file-with-the-same-inode-number-on-fuse-does-not-fail-a-job`.
