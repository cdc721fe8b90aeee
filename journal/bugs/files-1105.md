# files-1105: the file server was taken to lack a mount that nobody had used yet

Found by an independent test of 0.3.0: the holder in the case of [known-10](known-10.md) never started, in 3 runs of 7.

The job ended with 126, and said that its machine lacked the mount.

**Cause.** A machine counts as the server if its folder has the inode of the top of the others' mount. That was taken from the cache, and until its first use FUSE has 1 there.
The case passed only when its job began before its node had heard of the mount.

**Fix.** Attributes that have never been fetched are fetched.

**Test.** `file-server-runs-a-job-though-nobody-has-used-its-mount-yet`.
