# core-6009: a pidfd that passes through a script is never ready

Found by an independent test of the core.

A pidfd that a program inherits through a `vsh` script may never become ready. After `need`, `pidfd_send_signal` on one can give `EBADF`.

**Cause.** By reading: the shell adopts it as an ordinary pipe, which the next program's `PidFiles` (`native/process/pid_files.cc`) does not know, and whose first agent no longer marks it.

**Fix.** There were two causes. The shell took the pidfd for an ordinary pipe, and now keeps its holders on the node whose agent knows it. And the daemon dropped that agent's question about the process if the job had no program there just then.

**Test.** `pidfd-that-a-script-hands-on-becomes-ready`.
