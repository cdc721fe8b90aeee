# room-403: an attempt that set its own parent-death signal outlived need --retry

After `need --retry` was killed, a program that had called `prctl(PR_SET_PDEATHSIG)` ran on, with its room and its licence.

**Found by** an independent test of room and retries.

**Cause.** `need --retry` used that very setting to take its attempt with it.

**Fix.** A process's record has a flag of its own for that, which no call can clear. The record that moves with a process is one field longer.

**Test.** `killed-retried-need-takes-an-attempt-that-set-its-own-death-signal`.
