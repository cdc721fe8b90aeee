# files-2: a frame's only copy was deleted if its folder was shared but lay below a local place

The file server was mounted at `/tmp/renders`. A frame's picture there existed nowhere once the frame had ended, with status 0.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The copy found the same bytes at its destination, which counted as success, and the original was removed. They were one file.

**Fix.** The destination compares inode and time of birth, and answers that the original itself is there. Such a thing is never removed. Neither is anything on
another mount than its local place's.

**Shown by** `frame-on-a-shared-mount-below-tmp-survives`.

**Cost.** Originals on a mount of their own inside a local place, such as `/run/user/N`, now stay.
