# keeper-9308: kept frames' lock in `/dev/shm` keeps nobody out, unnoticed

**Found by** an independent test of kept frames. Frames on two machines both held a lock there, an update was lost, and the job gave 0.

**Cause.** Only agents told of what is made there.

**Fix.** The watch tells too, at a round trip to the daemon for each name. Our first form failed the job at a restart, since the attempt that was set aside seemed to leave its files behind.

**What is left,** by reading: a name that was made before the frame went on is no longer known.

**Tests.** `kept-frames-lock-in-dev-shm-fails-the-job`, `kept-frame-with-a-file-in-dev-shm-goes-on-after-a-restart`.
