# night-1307: harmless leftover processes can cost a finished frame its receipt

Harmless leftover processes can cost a finished frame its receipt.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. exits.cc `was_disturbed`, `Undertaking::is_finished`.

**Open.** No fix has been tried. It is shown by `finished-frame-is-skipped-though-its-leftover-ended-badly`.
