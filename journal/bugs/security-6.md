# security-6: `vp wait` by anybody deleted files with the job owner's rights

Another user moved a shared folder to an ended job's TMPDIR, and ran `vp wait`.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Every caller began a new removal, which never asked whether this was the folder that had been made.

**Fix.** The node that made the folder removes it once, and only that inode. Waiting elsewhere only looks whether the name has gone. The coordinator that stands
in for a dead node knows no inode, and removes only a folder of the user's that nobody else may write, since nobody else can have moved such a one there.

**Shown by** `waiting-for-anothers-job-removes-none-of-their-files`.

**Cost.** A TMPDIR that its job opened to other writers stays if the job's first node has died.
