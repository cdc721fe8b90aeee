# streams-3505: several ways of filling /dev/shm escape `need -m`

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** Without a cgroup, a file in `/dev/shm` does not count against `need -m` if it is also open for reading, is appended to or renamed, or was opened by `vsh`.

**Cause.** `note_filling` (src/native/calls/filled_files.cc:39) charges only a real program's plain write-only open, and the meter finds the file by its first name.

**Tests.** `need-is-held-to-its-memory-however-it-fills-dev-shm`.
