# shell-71: `ulimit -t` did not bind a shell's own work

A loop of builtins ran on past the limit, and `times` did not count it. A shell has no real process, and nothing added up the time of its slices.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

A shell now reads its thread's processor clock around a slice, and the sum moves with it. It gets `SIGXCPU` at the soft limit and `SIGKILL` at the hard one, and `times` and its parent's `wait4` count the sum.
Where no limit is set, a slice that follows a wait is not timed, so a shell that does little between its waits seems to use nothing.
The limits on memory and descriptors are for real programs; a shell has its own, which docs/shell.md gives.

Tests: `limit-on-processor-time-ends-a-shells-loop` and `soft-limit-on-processor-time-runs-a-trap`. Cost: two system calls for each timed slice, and eight bytes in each shell and its image.
