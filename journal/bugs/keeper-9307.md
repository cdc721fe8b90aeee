# keeper-9307: kept frames that map one picture lose a part

**Found by** an independent test of kept frames. One frame's part was lost, with status 0, if the file had been made with `O_EXCL` or only one frame was kept.

**Cause.** A kept frame's mappings were not told to the check of files that are mapped on two machines.

**Fix.** The watch traps shared mappings, and the attempt is listed as their mapper, again after it goes on. Each costs a round trip to the daemon, once for each file.

**Tests.** `kept-frames-that-fill-one-mapped-picture-lose-no-part`.
