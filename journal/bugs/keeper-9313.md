# keeper-9313: drains, evictions and `vp cluster down` miss a frozen kept frame

**Found by** an independent test of kept frames. With its job stopped and its daemon restarted, `vp drain` gave 0 and left it, and a rush job could not evict it. After `vp cluster down` it kept its memory and locks.

**Cause.** All went by processes, and such a frame has only a hold.

**Fix.** `KeptHolds::frozen` lists them. A drain names each, and a deadline or an eviction ends it, which uses up no retry. `vp cluster down` kills the keepers, unless it has `--keep`.

**Tests.** `drain-waits-for-a-kept-frame-that-is-frozen-there`, `deadline-evicts-a-kept-frame-that-is-frozen`, `rush-job-evicts-a-kept-frame-that-is-frozen`, `cluster-down-leaves-no-kept-frame`.
