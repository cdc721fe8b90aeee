# clients-3005: a log whose name ends in " (deleted)" loses lines

Found by an independent test of the clients.

A log whose name ends in ` (deleted)` loses lines when several machines append to it. In a folder with such a name, a real program's `need` gives 1.

**Cause.** `mounts::is_removed` goes by the name alone, so the log gets no keeper.

**Fix.** A path with that ending is taken for the file's own if it leads to the file. That is asked where a log is located and where a process's folder and program are captured. A name in a folder's listing never has the kernel's mark.

**Cost.** One `stat`, only for a path with that ending. Other checks still go by the name, and then err on the safe side: a program that holds such a file may not move.

**Test.** `log-whose-name-ends-in-deleted-loses-no-line` and `need-runs-in-a-folder-whose-name-ends-in-deleted`.
