# clients-3005: a log whose name ends in " (deleted)" loses lines

Found by an independent test of the clients. **Open.**

A log whose name ends in ` (deleted)` loses lines when several machines append to it. In a folder with such a name, a real program's `need` gives 1.

**Cause.** `mounts::is_removed` goes by the name alone, so the log gets no keeper.

**Test.** `log-whose-name-ends-in-deleted-loses-no-line`.
