# streams-3502: a need is killed for a file in /dev/shm that another filled

**Found by** an independent test of the fixes to streams and real programs.

**How it showed.** A need that only made an empty file in `/dev/shm` is killed for memory when another process fills it.

**Cause.** `note_filling` (src/native/calls/filled_files.cc:30) ends the charge only when a need's real program opens the file for writing. It misses programs under no need, and redirections of `vsh`.

**Tests.** `need-does-not-pay-for-a-cache-that-its-script-fills` and `need-does-not-pay-for-a-cache-that-another-need-fills-by-a-redirection`.
