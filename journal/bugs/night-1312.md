# night-1312: a watchdog's `sleep` failed a finished shot when its node did

The script had collected the frame's status already.

**Found by** an independent test of the mends to retries.

**Cause and fix.** Those of [night-1311](night-1311.md), for a node's failure and for a deadline.

**Test.** `finished-shot-succeeds-though-a-frames-leftover-is-lost`.
