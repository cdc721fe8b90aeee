# room-82: a default need misses a script with no `#!` that a real program runs

Under `vp run --need 'frame: -r licence'`, `xargs -P 3 ./frame` ran three frames on one licence. The kernel refuses to execute such a file, and the C library then executes `/bin/sh`, while bash reads the file itself.
A default need is looked up only when an execution has succeeded, by the name of what was executed.

**Still open.** The call that fails would have to be turned into `need`. That would be wrong for a caller that wants the error, and would run the script in `vsh` where bash would have read it. No fix has been tried.
The case is `default-need-holds-a-script-with-no-first-line`.

A user sees: `vp run --need` does not cover a script with no `#!` line if a real program, such as bash or xargs, runs it.
