# operator-5206: a trap that exits loses the repeats of a signal that came before its `exit`

Found by an independent test of the mend of [night-5102](night-5102.md).

If a trapped signal comes three times during another trap that goes on to `exit`, its trap runs only once.

**Cause.** `exit_builtin` (`shell/builtins/control.cc:39`) gives way to each signal once.

**Fix.** One rule serves `exit`, `exec`, `trap -` and the EXIT trap: the shell counts its queue when it first reaches one, and runs that many traps and 16 more. The count is dropped if the queue empties.

**Test.** `trap-that-exits-loses-no-repeat-of-another-signal`.
