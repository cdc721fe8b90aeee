# frames-9013: a shot's own bad frames closed all machines but one to it

After 15 frames in a row had failed at once, the 30 sound ones ran on one machine of six.

**Found by** an independent test of earlier reports.

**Cause.** Only a success clears a machine, and a closed one got no frame.

**Fix.** If most machines are closed, each gets a frame that would otherwise wait after the job's 1st, 16th and 256th success, and so on. Our first form gave the trial even when a well machine was free, and `SickMachine.IsAlsoSparedAShotThatRunsOneFrameAtATime` lost 8 frames for 6.

**Cost.** If most machines really are sick, each trial costs a frame or a retry on each of their free cores. Machines that are no majority stay closed.

**Tests.** `shots-own-bad-frames-do-not-close-the-farm-to-its-good-ones`.
