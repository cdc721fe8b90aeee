# night-3408: a slow clock costs a killed job's checkpoints

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it.

If the clock of the script's machine was behind, a checkpoint that was saved as the job was killed was not resumed.

**Cause.** `are_untouched_since` corrects the file's time to the frame's machine, but another machine has timed the job's end.

**Fix.** That of [night-3405](night-3405.md): stamps need no clock. Where none were taken, the clocks still count: [night-4300](night-4300.md).

**Test.** `killed-frame-resumes-though-its-scripts-clock-is-behind`.
