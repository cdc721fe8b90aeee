# room-82: a default need misses a script with no `#!` that a real program runs

Under `vp run --need 'frame: -r licence'`, `xargs -P 3 ./frame` ran three frames on one licence. The kernel refuses to execute such a file, and the C library then executes `/bin/sh`, while bash reads the file itself.
A default need was looked up only when an execution has succeeded, by the name of what was executed.

**Found by** [an independent attack on the fixes to stopped clients, attaching and room](../readings/jobs.md).

A real program's execution of `/bin/sh NAME` now counts as one of `NAME`. That is what the C library and dash do next, so it covers `xargs`, `env`, `timeout` and the like.
The case is `default-need-holds-a-script-with-no-first-line`. A program that says `/bin/sh ./frame` of its own accord now waits for room too.
At first a script whose first argument was `/bin/sh` was taken for an interpreter of that, and did not run: `default-need-runs-a-script-with-no-first-line-that-is-given-a-shells-path`.

Bash executes nothing more after the kernel's refusal. So when bash is about to execute a text file with no `#!` that has a default need, it is made to execute `bash NAME` instead, which counts likewise.
That is how bash treats such a file anyway. The case is `default-need-holds-a-script-with-no-first-line-under-bash`. A program that says `/bin/bash ./frame` of its own accord now waits for room too.

**Mended.** The new list of arguments is put below bash's stack, and for tens of thousands there was no room: a stack grows only at a write by its own process. Bash is now made to call `time` with the
list's lowest address, and then makes its `execve` again. If the stack cannot grow so far, the call gives `E2BIG`. The case is `default-need-holds-a-script-with-no-first-line-and-many-arguments`.
