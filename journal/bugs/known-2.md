# known-2: two clients that appended to one log overwrote each other

It was a known limit, and an independent test of 0.3.0 gave it a case.

**Cause.** While a log had no keeper, any number of clients could have permits to append to it by themselves.

**Fix.** The registrar recalls the other permits for that inode before it gives one, as it does before it names a keeper.

**Test.** `two-clients-append-to-one-log-with-no-keeper`.

**Cost.** Such clients take turns, and each may wait for the others' permits, of 250 ms on a quick link.
