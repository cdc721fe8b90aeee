# night-1307: leftover processes can cost a finished frame its receipt

Three wrappers each left one, and `vp resume` rendered their frames again.

**Found by** an independent test of the mends to retries.

**Cause.** A receipt wants every process of the need to have ended undisturbed, and an orphan to have succeeded.

**Fix.** An orphan that died of SIGPIPE was excused, but not a shell that gave 141 for it. Now both are.

**Not changed.** An orphaned `grep` that gives 1 cannot be told from a renderer that fails behind its launcher, and a `sleep` that `vp kill` ends was disturbed. Any doubt means running the frame, as `frame-is-finished-only-when-all-its-processes-are` demands.

**Test.** `finished-frame-is-skipped-though-its-producer-was-cut-off`.
