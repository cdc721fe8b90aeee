# clients-3000: a move parts a script from its folder's lock

Found by an independent test of the clients. **Open.**

After `exec 9<folder; flock 9`, the script has no lock if it or its `flock` was moved during the wait, and nothing says so.

**Cause.** A move opens a folder anew even if another process shares its description. `flock` then locks its own opening, which ends with it.

**Test.** `folders-lock-holds-after-its-waiter-is-moved`.
