# guards-9452: queued frames' paths were counted against nobody

A few shots with a `--log` of 3,840 bytes ended their node, or a coordinator, for want of memory.

**Found by** an independent test of the guards between users.

**Cause.** A waiter charged its files' names but not its labels. The coordinators bounded their rolls by entries for each job. The log's limit was checked before the frame was filled in.

**Fix.** The labels are charged, with the folder that makes them absolute. The log is measured with the widest frame. Rolls and unwritten attempts are charged to their user on each node that holds them. That was not enough, twice: needs that had been refused still sent their paths, faster than the coordinators took them, and anybody's `vp ps` copied those of all queued needs. Neither has long paths now.

**Cost.** Beyond 128 MiB of a user's queued needs, `vp frames` lacks paths of over 1 KiB until those needs begin.

**Test.** `queued-frames-with-long-logs-kill-no-node`, `queued-frames-with-long-logs-kill-no-coordinator`.

**What is left.** The last 1,024 attempts that a node has sent to each other node, or written for it, are bounded by that count and charged to nobody.
