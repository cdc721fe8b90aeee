# core-2000: a coordinator whose link flaps can idle the farm for over a second

Found by two full runs of the cases. **Open.**

The healthy machines were 73% and 89% busy in the first 10 s, and should be 90%. The first run shared its host with a compiler.

**Cause.** Not found. Outside such a run the case passed 24 times of 24. Where we read the figure, it was 93 to 99%, against 92 to 99% in release 0.3.0.
In the run of 93%, frames began 0.5 s late when the link first fell, and most of them 0.4 s late again a wave later.

**Tests.** `flapping-coordinator-gives-up-its-seat` is unchanged, and fails only now and then. `farm-is-busy-once-a-flapping-coordinator-has-lost-its-seat` has all its other checks, and must pass.
