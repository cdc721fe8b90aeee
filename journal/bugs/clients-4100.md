# clients-4100: vsh forgets a lost need when it executes a program

Found by an independent test of the clients. **Open.**

A `vsh` script that never waits for its lost need gives 0 if it ends in `exec`, or if the subshell that started the need ends in a program.

**Cause.** Only a shell that exits looks at `has_unheard_loss`. `exec_program` drops the table of jobs, and a subshell executes its last command in its own place.

**Fix.** A shell with such a loss no longer runs its last command in its own place, and so judges as it exits. Before an explicit `exec` it reports the loss, since no program can then hear of it.

**Cost.** After an explicit `exec` the job fails even if that program fails too, and its caller makes up for it.

**Tests.** `subshell-that-ends-in-a-program-does-not-hide-its-lost-need` and `script-that-ends-in-exec-does-not-hide-its-lost-need`.
