# core-1205: blocked signals lose their order and sender when a program executes `need`

Blocked signals lose their order and sender when a program executes `need`.

**Found by** an independent test of the core.

**Cause,** from reading. `native/host/calls.cc:245-259`: `set_disposition` discards queued signals whose default is to be ignored; the kernel's, which are older, are raised last and by number alone.

**Open.** No fix has been tried. It is shown by `pending-signals-pass-through-need-unchanged`.
