# operator-5210: a script never gets through its EXIT trap while a trapped signal keeps coming

Found by an independent test of the mend of [night-5102](night-5102.md). **Open.**

If a trapped signal comes faster than its trap runs, a `vsh` script never finishes its EXIT trap. A trap that runs `exec`, or `trap -` for that signal, hangs too.

**Cause.** By reading, waiting traps run ahead of each command of the EXIT trap, and `exec` and `trap -` give way to all of them. Signals do not merge, so the queue never empties.

**A possible mend.** Give way only to the signals that were queued when the command was first reached.

**Test.** `script-ends-through-its-exit-trap-though-a-signal-keeps-coming`.
