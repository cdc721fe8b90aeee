# frames-9009: a lost frame's writes landed through a detached mount

After `umount -l` under a running frame, and a cut, the job gave 0 and its picture was later spoilt.

**Found by** an independent test of kept frames and real NFS.

**Cause.** The warden forgot a file system once no path led to it.

**Fix.** It keeps one that is detached or covered until no program holds a file or a folder there.

**Cost.** The programs' descriptors are searched at each renewal while there is such a mount.

**Tests.** `lost-frames-writes-do-not-land-through-a-detached-mount`, and `late-writes-of-a-detached-mount` on real NFS.
