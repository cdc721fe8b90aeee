# clients-3000: a folder's lock is lost by placement too

Found by an independent test of the clients.

After `exec 9<folder; flock 9`, the script has no lock if it or its `flock` was moved during the wait, or if `flock 9 &` began on another node. Nothing says so.

**Cause.** A move or placement opens a folder anew even if another process shares its description. `flock` then locks its own opening, which ends with it.

**Open.** [One fix](../paths/shared-folder-stays-home.patch) left a shared folder's description at its home, as a shared file's is. It passed both cases, but an independent test found that it harmed every folder that is inherited and never locked (guards-3700 to -3703), so it was undone. A fix must keep a way back to the first opening, and use it only for a lock.

**Test.** `folders-lock-holds-after-its-waiter-is-moved` and `folders-lock-holds-if-flock-is-placed-elsewhere`.
