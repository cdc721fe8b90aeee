# A reading of the last mends: retries, standbys, terminals and claims for locks

This covers the fixes for room-430, core-432, clients-433 and files-450 to files-453, and two changes to new cases. Whoever read them wrote none of them.

## Found

The fix for [files-450](../bugs/files-450.md), as it first landed, let two machines of one job hold one exclusive record lock. It takes a FUSE mount whose program handles record locks itself, but only for its own machine.
The fix's two signs show that the program keeps the lock, and not that other machines see it, so a claim was given up while its lock was held. A lock on the whole file held on such a mount in version 0.2.0, and just before this fix.
A trial that believed those signs only for a claim that does not begin with the first byte cured that case, and the cases of files-450 to files-453 still passed. It leaves other ranges on such a mount unprotected.

## What held

- Six frames on three machines took random overlapping ranges for 14 s, counted from the start, the offset and the end, with and without waiting. No two were ever inside one byte. That was so on a mount with local locks, on one whose server keeps them for all machines, and while two other nodes were restarted.
- A job with a database and twenty ranges was ended while its mount stalled. Another began on that machine, and the mount then came back, so that tests answered for claims that were gone. No daemon died, and every row was kept. The code looks a claim up again and compares the test's token before it uses a late answer.
- The five cases of files-450 to files-453 passed six times each, with six running at once on four cores.
- The case of room-430 fails on version 0.2.0 and passes now, as do ten other cases of `need --retry`.
- The case of clients-433 passes on version 0.2.0 too, since a later fix caused that bug. It also passes when the suite is itself run under `nohup`.
- The case of core-432 passed twice. It was not run on an older build.

## The changed cases

The two cases of core-404 still wait up to 30 s for the client's stop, and judge the same thing afterwards, so they are as strict.
The case of clients-262 now keeps the server stalled for up to 15 s and not 8 s, which is still within the job's grace, and its verdict is unchanged. It is as strict, and still fails as expected.

## Not tried

Each range that is held is now tested once a second. If a process that waits for a lock has a signal pending at that moment, and is granted the lock before it is interrupted, its claim might be given up. This was only read.
