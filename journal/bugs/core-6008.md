# core-6008: an inherited signalfd gives a child's status as 0

Found by an independent test of the core.

A signalfd that a program inherits through `need` or a `vsh` script gives every signal the code of `sigqueue`. So a child that exited with 7 shows there with status 0.

**Cause.** `native/move/startup.cc:364` sets `uses_signalfd` only from a moved program's event files. One that comes as a managed shell's stream is not counted, so its reads are not trapped, and give the packed signal.

**Fix.** None yet.

**Test.** `inherited-signalfd-gives-a-childs-true-status`.
