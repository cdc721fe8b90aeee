# frames-9011: make under `--overlap` made a film of half pictures

The next attempt's make took the running frames' files for finished targets.

**Found by** an independent test of earlier reports.

**Cause.** An attempt began beside any need that had `-o`.

**Fix.** A need that has `MAKEFLAGS` is waited for. A script that itself tests for pictures still must not have `--overlap`.

**Tests.** `overlapping-make-does-not-give-0-with-half-a-picture`.
