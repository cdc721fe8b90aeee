# core-1101: `vp ps` waited for ever when data was blocked and no node was a suspect

**Found by** an independent test of the core, from reading.

**Cause.** Load must not fail a listing, so with no suspects its deadline was renewed. But of two machines with no data path between them, neither becomes a suspect.

**Fix.** The deadline is not renewed if data for some peer has waited 15 s, and the transport says that it is blocked. The listing then fails with 75.

**Test.** `listing-fails-retryably-when-no-data-passes`, which fails without the fix.

**Cost.** None.
