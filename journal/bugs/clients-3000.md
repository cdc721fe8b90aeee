# clients-3000: a folder's lock is lost by placement too

Found by an independent test of the clients. **Open.**

After `exec 9<folder; flock 9`, the script has no lock if it or its `flock` was moved during the wait, or if `flock 9 &` began on another node. Nothing says so.

**Cause.** A move or placement opens a folder anew even if another process shares its description. `flock` then locks its own opening, which ends with it.

**Test.** `folders-lock-holds-after-its-waiter-is-moved` and `folders-lock-holds-if-flock-is-placed-elsewhere`.
