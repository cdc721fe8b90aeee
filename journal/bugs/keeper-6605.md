# keeper-6605: a node that had finished a kept frame was slow to stop, and its crash was not announced

**Found by** reading [the promise check's records](../promise-runs.md#for-version-040). Two daemons with kept frames still ran 3 s after a second SIGTERM, though their wardens had ended.

**Cause.** A keeper takes its byte out of [the lifeline](../../docs/internals/membership.md#a-daemon-that-dies-on-a-living-machine) when it finds itself with no daemon. After a frame's usual end, it left its loop before it looked.
So each such frame left a byte there: four frames left four. By reading, the daemon's stop then waited 1 s for a holder that had gone, or 4 s with NFS, and its crash was found only by its heartbeats.

**Fix.** The keeper also takes the byte out as it ends.

**Test.** `kept-frame-goes-on-after-a-crash-a-restart-and-a-pause` now counts the bytes at its end.
