# guards-1004: 400 `vp failures` at once ended every daemon

**Found by** an independent test of the guards between users, with each daemon limited to 2 GiB.

**Cause.** An answer about unwritten attempts may take megabytes, on the scribe and on the asked node. Only each connection was limited, to one.

**Fix.** These calls go through a `ListingQueue`, like listings of processes and jobs: four for each user, and the rest wait.

**Test.** `many-listings-of-frames-kill-no-node`, which fails without the fix.

**Cost.** While the scribe is silent, a user's fifth call waits for the first to fail before its own patience begins.
