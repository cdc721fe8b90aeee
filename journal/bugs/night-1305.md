# night-1305: a resumed shot waited for a renderer that had been replaced everywhere

Found by an independent test of the fixes to retries.

**Cause.** Earlier attempts' programs bound it.

**Fix.** They do not bind an attempt that `vp resume` begins.

**Test.** `shot-is-resumed-after-the-whole-farms-renderer-is-mended`.
