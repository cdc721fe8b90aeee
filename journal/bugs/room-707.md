# room-707: a night's shot fails when a machine dies just as its script starts something

Seed 5509 of `bench/night.py` lost 13 frames, and its job gave 1. Run seven times more with its records kept, it failed once, in another way: make gave 2, with every frame made.

**Causes.** Both were work outside any need, on a machine other than the script's. Nothing runs that again.
- The script began as a machine lost power, and two runs of its subshells, `{ $command && report; } &`, were placed there. They would have come home as soon as they had queued their needs. Only a subshell that could be seen to run nothing but needs was kept at home.
  That night kept no records, so this is inferred from which frames were lost. The simulator gives the same result.
- make placed the short command that follows a frame on the machine that the frame had just left, 15 ms before its power was cut.

**Fix.** A subshell whose first command is a need is not placed, even if a variable or a function names it. In a `--retry` job, the programs that a real parent starts while it waits for needs stay beside it, up to 16 at once.
Without that bound, a Makefile with heavy recipes outside `need` would run them all on one machine. Beyond it they are placed as before, and the loss of one fails the job aloud.

The tests are `Families.SubshellThatBeginsWithANeedIsNeverSentAway` and `commands-between-needs-stay-with-a-retried-script`.
