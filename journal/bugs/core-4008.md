# core-4008: Ctrl-C ends a program that its launcher had shielded

Found by an independent test of the core.

If a Python or Perl launcher has its child ignore SIGINT and SIGQUIT, Ctrl-C sends that child SIGTERM at once, and it loses its grace.

**Cause.** `settle_interrupts` (end of `native/calls/background.cc`) takes any process that ignores both between its fork and its exec for a shell's `&`, though its program was no shell.

**Fix.** The rule for `&` holds only if the program that ignored the signals is a shell.

**Test.** `ctrl-c-leaves-its-grace-to-a-program-whose-launcher-shields-it`.
