# known-27: a chosen inode number can delay another user's appends, or fail that job

**Found by** the authors, who recorded it in SECURITY.md.

**Cause.** This is what [streams-155](streams-155.md) left: two mounts of one FUSE program cannot be told apart. The case shows the failed job. The delay has not been staged.

**Mended.** On FUSE a log is known by the marker of its [declared folder](../shared-folders.md#the-file-server-as-a-worker) too. Ignored mounts of one FUSE program are still not told apart. The test is `another-users-file-with-the-same-inode-number-on-fuse-does-not-fail-a-job`.
