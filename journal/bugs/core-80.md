# core-80: a process that was lost with its parent is not found for a moment, though a subreaper then collects it

`vpsim random --subreapers` finds it about once in 50,000 schedules, which is why `make test` does not run that workload.

A PID is found through its origin, which knows the nodes of the process and of its parent. When both have died it knows of nobody, since a subreaper's deposit ([core-62](core-62.md)) makes no claim.
So `kill` and `getpgid` give "no such process" from the verdict until the origin has heard of the adoption. The subreaper's `wait` may show the zombie before then.
The number is also free for that moment. Only a node that has almost no PIDs left would give it out again, and the simulator does not try subreapers on such nodes.

**Still open.** To hold the zombie back from `wait` until the origin has heard would satisfy the model, but leave the gap. A deposit would have to claim its three IDs, move those claims with
the subreaper, and keep a question waiting while it is in doubt. That was not tried. The scenario `adopted-zombie-is-found` in `sim/scenarios/open.txt` shows the bug.

A user sees: just after a node failure, `kill` or `getpgid` can say "no such process" of a process that was lost together with its parent, although a subreaper then collects it.
