# room-408: a job's counts fall back when all the coordinators die

`vp jobs` said that ten needs were done. They had run on a coordinator's node, and all the coordinators then died together. The finished job's record said 0, with no notice. The statuses that the script got were right.

**Found by** an independent check of the promises.

**Cause.** A count lives on the node where the need ran and in the coordinators' memory. The sum is stored only every 10 s, and listings are answered from memory.

**Still open.** Counting at the parent's node, as for [room-72](room-72.md), would mend most of it. A listing would also have to wait until the sum that it tells of is stored. No fix has been tried.

`finished-job-keeps-its-counts-though-all-coordinators-die` shows it, and is expected to fail.
