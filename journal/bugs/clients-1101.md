# clients-1101: `vp web` opened any file that another user named as a log

An operator who pressed Log on another user's frame opened, with the operator's rights, whatever that path led to: a private file, a FIFO or a device.

**Found by** an independent test of the clients.

**Cause.** The path was trusted.

**Fix.** The page first takes hold of the file without opening it. It reads only a regular file that the job's user owns, or that is writable by a group or by all. For the viewer's own jobs and root's, any regular file will do.

**Test.** `web-opens-no-file-that-another-users-frame-only-names`.
