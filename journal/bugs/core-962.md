# core-962: a lost process was adopted, and listed, in its former group

A parent below a subreaper changed its child's group, and the call returned before the subreaper's [deposit](core-62.md) had been renewed. If the child's node then died, a listing or an adoption went by the old deposit.

**Found by** seed 2007400000022629 of the simulator, at 0d2dad86.

The parent's `setpgid` now waits for the renewal, as the child already did. The scenario is `lost-after-its-parents-setpgid`, and that seed passes too.

**Cost.** Below a subreaper, such a call takes a round trip to each subreaper above the parent, or waits for its node's verdict.

A parent that changes the group of a *zombie* renews no deposit. If both are then lost, the zombie is adopted in its former group, which the simulator's model still allows.
