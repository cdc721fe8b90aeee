# programs-11: a moved program escaped `ulimit -t` (also moves-5)

The limit was copied whole to a process whose clock began at zero, so a runaway that was moved often enough was never ended.

**Found by** an independent review of version 0.2.0 (f0d7619).

The agent looks at a busy program four times a second. For one that has moved, it now compares the summed time with the limit, and does what the kernel would: SIGXCPU and a second more at the soft limit, and SIGKILL at the hard one. `getrlimit` needs no translation, and a limit that is set after a move holds too.

Tests: `cpu-limit-holds-through-moves` and `processor-time-limit-holds-through-moves`. The signal may come a quarter of a second late.
