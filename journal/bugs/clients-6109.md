# clients-6109: Python takes every failure for success if SIGCHLD is ignored

Found by an independent test of the clients.

In a Python caller that ignores SIGCHLD, `run` gives 0 for a job that failed, and `kill`, `migrate` and the like raise no error.

**Cause.** `subprocess` gives 0 for a child that it cannot collect.

**Fix.** `vp` also writes its status to the descriptor that `VP_STATUS_FD` names, and the module takes a 0 only from there. That covers a handler that collects every child too.

**Test.** `python-caller-that-ignores-sigchld-hears-of-failures`.
