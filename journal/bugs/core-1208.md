# core-1208: `waitpid` can report an old stop after SIGKILL

`waitpid` can report an old stop after SIGKILL.

**Found by** an independent test of the core.

**Cause,** from reading. `vproc/relatives/children.cc` `wait` keeps the old news until the exit's report.

**Open.** No fix has been tried. It is shown by `killed-child-is-not-reported-as-stopped`.
