# shell-70: a script that had once been stopped never saw a child stop again

Under `set -m`, its `wait` hung for a stopped child. A stop of the whole job must not end a script's waits, and the shell kept that rule for the rest of its life.

It now passes over only the stops that it finds when it is continued. The case is `script-that-was-stopped-sees-a-later-child-stop`.

**Still open.** It cannot tell those from the stop of one child alone that came while it was stopped itself. The case is `script-sees-a-child-that-stopped-while-it-was-stopped`.

A user sees: under `set -m`, `wait` does not return for a child that stopped while the script was stopped too, until that child is continued and ends.
