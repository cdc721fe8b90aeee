# core-1301: a starved matcher stopped the farm's queued frames

**Found by** an independent test of the fix for [core-1006](core-1006.md), which caused it. It was in no release.

**Cause.** The matcher is handed on when its coordinator's pulses stop. Those now came from membership's thread, whatever the loop did.

**Fix.** No pulse is sent while the loop is starved, or has ended no turn for a second.

**Test.** `frames-go-on-though-the-matchers-node-is-starved`, which fails without the fix.

**Cost.** None.
