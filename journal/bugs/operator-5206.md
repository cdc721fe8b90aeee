# operator-5206: a trap that exits loses the repeats of a signal that came before its `exit`

Found by an independent test of the mend of [night-5102](night-5102.md). **Open.**

If a trapped signal comes three times during another trap that goes on to `exit`, its trap runs only once.

**Cause.** `exit_builtin` (`shell/builtins/control.cc:39`) gives way to each signal once.

**A possible mend.** Count the signals that are queued when `exit` is first reached, and give way to that many.

**Test.** `trap-that-exits-loses-no-repeat-of-another-signal`.
