# core-4004: a trap that exits loses the signals behind it

Found by an independent test of the core.

A signal that a `vsh` script traps is lost if it comes during another trap that goes on to `exit`.

**Cause.** Traps run one at a time, and only `trap -` and `exec` call `give_way_to_traps` (`shell/run/traps.cc`). `exit` does not.

**Fix.** `exit` gives way too, except to the signals whose traps are running. Otherwise `trap 'kill 0; exit' TERM` would run 64 times.

The same under `set -e` is [core-9904](core-9904.md).

**Test.** `trapped-signal-is-not-lost-when-an-earlier-trap-exits`.
