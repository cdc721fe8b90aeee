# core-4002: need drops its caller's policies

Found by an independent test of the core.

A program under `need`, or started by a `vsh` script, loses the idle class, memory policy, refusal of huge pages, timer slack and `coredump_filter` that its launcher set, as with `chrt -i 0` or `numactl`.

**Cause.** `hand_over_to_shell` (`native/move/shell_exec.cc:72`) passes on none of them, and `to_pass_on` takes any idle class for the daemon's own. A move carries them or is refused.

**Fix.** A managed shell passes on an `Inheritance` (`native/move/blueprint.h`) unread. It has the parts of a move's record that the shell has no field for, and the `prctl` and `set_mempolicy` calls that last through an exec, which are made again at the start.

**Test.** `need-keeps-its-callers-policies`.
