# security-17: names of locked and mapped files were kept without limit

One program mapped a locked file under ever new names, until the node died.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Each name stayed, uncharged, on its node and at the registrar.

**Fix.** Only a hash of each name is kept, it is charged, and a job may have 4,096 on one node. Beyond that the job fails, since a clash could pass unseen.

**Shown by** `locked-and-mapped-files-kill-no-node`.

**Cost.** That bound.
