# clients-3000: a folder's lock is lost by placement too

Found by an independent test of the clients.

After `exec 9<folder; flock 9`, the script has no lock if it or its `flock` was moved during the wait, or if `flock 9 &` began on another node. Nothing says so.

**Cause.** A move or placement opens a folder anew even if another process shares its description. `flock` then locks its own opening, which ends with it.

**Mended.** A folder's description that another process shares stays at its home, as a shared file's does, and a program that uses it goes there. The process then depends on that node. A descriptor that closes on exec is still opened anew, since `opendir` makes those and their holders would otherwise keep going home. So a lock that a forked child takes through one is still its own.

**Test.** `folders-lock-holds-after-its-waiter-is-moved` and `folders-lock-holds-if-flock-is-placed-elsewhere`.
