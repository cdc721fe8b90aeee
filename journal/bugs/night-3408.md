# night-3408: a slow clock costs a killed job's checkpoints

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it. **Open.**

If the clock of the script's machine is behind, a checkpoint that was saved as the job was killed is not resumed.

**Cause.** `are_untouched_since` (`files/receipts.cc:282`) corrects the file's time to the frame's machine, but another machine has timed the job's end (`jobs/ledger.cc:247`).

**Why that mend stays.** A wrong picture is worse than lost time. A fix must read the file server's clock as the job ends.

**Test.** `killed-frame-resumes-though-its-scripts-clock-is-behind`.
