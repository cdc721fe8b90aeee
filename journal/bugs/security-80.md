# security-80: a frame that gave up root got a descriptor for root's file by locking its log

**How it showed.** A frame of root's job, running as an ordinary user, appended to a log whose keeper was another machine. It removed the log, made a link named `log (deleted)` to root's file, and took a record lock. Its next write went into root's file.

**Found by** [an independent attack with the source and an ordinary account](../readings/attack.md).

**Cause.** For such a lock the agent opens the log anew by its path, with the job's rights, and compared only inode numbers. A user can choose the number of a file of his own, so as to match one on another file system.

**Fix.** The owner is compared too.

**Test.** `frame-that-gave-up-root-locks-none-of-roots-files`.
