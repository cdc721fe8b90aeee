# room-408: a job's counts fall back when all the coordinators die

`vp jobs` said that ten needs were done. They had run on a coordinator's node, and all the coordinators then died together. The finished job's record said 0, with no notice. The statuses that the script got were right.

**Found by** an independent check of the promises.

**Cause.** A count lives on the node where the need ran and in the coordinators' memory. The sum is stored only every 10 s, and listings are answered from memory.

**Fix.** Each node now also reports to the job's origin, which adds the counts up as a coordinator does. After a loss and at the job's end it writes them 3 s later than the first coordinator would, if nobody has.
The case is `finished-job-keeps-its-counts-though-all-coordinators-die`. It costs a fourth copy of each report, unless the origin is a coordinator.

**If the origin dies too: said aloud, and not mended.** Any number of copies in memory can die together. Only etcd cannot, so a parent's `wait` would have to wait for a write there, and processes are promised to run on while etcd is out.
The counts can still fall back by 10 s, but the job now has a notice that they may be short (`LostWitnesses`). Its status, and those that its script got, were never wrong.
The case is `finished-job-keeps-its-counts-though-its-origin-dies-with-all-coordinators`. If the origin lives, a listing has the old counts for the 3 s until it writes them.

A notice is only text, so a script still took the counts for certain. `vp jobs` now gives [`exact`](room-72.md) as false for such a job, and `vp failures` prints what it has and exits with 1.
`counts-of-a-job-that-is-cut-off-with-the-matcher-are-whole-or-said-to-be-short` is a case of the same kind, in which the coordinators live.

**Mended for counts that a listing has shown.** A coordinator now stores a job's counts before it shows them, if needs have ended since it last did (`Collector::save_before_reply`). It waits 200 ms at most, and not again until that write has ended.
The case is `finished-job-counts-every-need-though-its-origin-dies-with-all-coordinators`.

**Cost.** A listing makes one write to etcd for each running job in it whose counts have changed, and waits for those.

**Open,** with the case `finished-job-counts-unlisted-needs-though-its-origin-dies-with-all-coordinators`. Counts that nobody has listed, or that were listed while etcd took over 200 ms, can still be 10 s short after such a failure, with `exact` false. [core-61](core-61.md) has the argument that this cannot be ended.
