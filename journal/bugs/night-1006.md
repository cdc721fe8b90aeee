# night-1006: queued frames ignored a new count for their device

Found by an independent test of the night's work. After `vp count gpu 1`, four ran at once.

**Cause.** Whether a device was counted was settled as the need was queued.

**Fix.** Devices are always counted. The matcher takes a count that is not set as endless.

**Tests.** `count-for-a-device-holds-for-frames-that-are-queued-already`.
