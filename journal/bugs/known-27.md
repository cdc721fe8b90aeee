# known-27: a chosen inode number can delay another user's appends, or fail that job

**Open.** A user who can choose a file's inode number on a FUSE mount can delay another's appends, or fail a job whose program has its own seccomp filter.
The case `another-users-file-with-the-same-inode-number-on-fuse-does-not-fail-a-job` asks for the right result, and is expected to fail.

**Found by** the authors, who recorded it in SECURITY.md.

**Cause.** This is what [streams-155](streams-155.md) left: two mounts of one FUSE program cannot be told apart. The case shows the failed job. The delay has not been staged.
