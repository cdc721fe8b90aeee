# terminal-10: Ctrl-Z did nothing in `vp run vim`

An editor stops its own group with SIGTSTP. A job's first group is orphaned, so the signal was discarded. A pager was stopped with
SIGSTOP, and so neither left its screen nor drew it again.

**Found by** an independent review of version 0.2.0 (f0d7619).

In a job that began at a terminal, SIGTSTP now stops members of the first group, and the client is told. It stops the whole job
and itself, or continues the job if nobody could continue `vp`. If the job has turned line editing off, Ctrl-Z sends that group
SIGTSTP 300 ms ahead of the SIGSTOP.

`ctrl-z-stops-an-editor` and `ctrl-z-lets-a-pager-leave-its-screen` show it.

Ctrl-Z takes 300 ms longer for such a job. A pager that needs longer to tidy up stops once more after `fg`.
