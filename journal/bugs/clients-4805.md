# clients-4805: a vsh script that is executed with a record lock runs no program

Found by an independent test of the fixes to the clients. **Open.**

A `vsh` script that is executed by the holder of a record lock runs no program, blames ptrace, and can give 0.

**Cause.** `stream_for` refuses (`src/native/move/capture_descriptors.cc:187`), and `become_shell` (`src/native/move/shell_exec.cc:155`) ends only `need` for that. A real `vsh` goes on, each of its programs gives an error, and a plain `wait` hides that.

**Test.** `vsh-script-under-a-record-lock-runs-its-programs`.
