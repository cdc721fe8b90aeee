# operator-5210: a script never gets through its EXIT trap while a trapped signal keeps coming

Found by an independent test of the mend of [night-5102](night-5102.md).

If a trapped signal comes faster than its trap runs, a `vsh` script never finishes its EXIT trap. A trap that runs `exec`, or `trap -` for that signal, hangs too.

**Cause.** By reading, waiting traps run ahead of each command of the EXIT trap, and `exec` and `trap -` give way to all of them. Signals do not merge, so the queue never empties.

**Fix.** One rule serves `exit`, `exec`, `trap -` and the EXIT trap: the shell counts its queue when it first reaches one, and runs that many traps and 16 more. The count is dropped if the queue empties.

**Test.** `script-ends-through-its-exit-trap-though-a-signal-keeps-coming`.
