# room-402: a drain and a tied shot with queued frames waited for each other

`vp drain --wait` waited for a shot that kept its files in `/tmp`. Its queued frames could run only on that machine, where nothing was granted any more.

**Found by** an independent test of room and drains.

**Fix.** A draining node is granted to a queued process that is on it already, that cannot leave its machine, and that no open node of that machine suits. Such a grant moves nothing.

**Cost.** A draining node that still has processes may begin such a need. It is never reported as safe to stop meanwhile.

**Test.** `drain-that-waits-lets-a-tied-shot-finish-its-queue`.
