# core-6008: an inherited signalfd gives a child's status as 0

Found by an independent test of the core.

A signalfd that a program inherits through `need` or a `vsh` script gives every signal the code of `sigqueue`. So a child that exited with 7 shows there with status 0.

**Cause.** `native/move/startup.cc:364` sets `uses_signalfd` only from a moved program's event files. One that comes as a managed shell's stream is not counted, so its reads are not trapped, and give the packed signal.

**Fix.** A managed shell passes on an `Inheritance` (`native/move/blueprint.h`) unread. It has the parts of a move's record that the shell has no field for, and the `prctl` and `set_mempolicy` calls that last through an exec, which are made again at the start.

**Test.** `inherited-signalfd-gives-a-childs-true-status`.
