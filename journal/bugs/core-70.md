# core-70: at its user's limit of memory, a process with many marks refused SIGSTOP and SIGCONT

Each signal leaves a mark of its sender, so a process with over 32 took only SIGKILL once its user's memory was full. The contract says that STOP and CONT never queue, so no limit may refuse them.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md).

Those two are now delivered all the same. So that their marks stay bounded, a node lets 1,000 a second through for each such user, and the rest wait.

Test: `Marks.AtTheLimitOfMemoryStopAndContinueAreSlowedButNotRefused` in `tests/node`. A user can pass the limit by ten minutes of such marks, which is about 15 MB by calculation.
