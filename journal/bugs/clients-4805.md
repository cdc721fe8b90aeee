# clients-4805: a vsh script that is executed with a record lock runs no program

Found by an independent test of the fixes to the clients. **Open.**

A `vsh` script that is executed by the holder of a record lock runs no program, blames ptrace, and can give 0.

**Cause.** `stream_for` refuses, and `become_shell` ends only `need` for that. A real `vsh` goes on, each of its programs gives an error, and a plain `wait` hides that.

**Fix, in part.** Such a `vsh` says that it holds a lock, and exits with 126 before its script begins.

**Test.** `vsh-script-under-a-record-lock-runs-its-programs`.

**Open:** the script should run. See `vsh-script-keeps-its-launchers-record-lock`, and the ways in [clients-3012](clients-3012.md). That change was not undone, since the same script then ran without its lock, and nobody was told.
