# clients-266: a stdin that is a file cannot be mapped, locked or advised

A user sees: with `vp run program <file`, `fstat` calls stdin a regular file, but `mmap` gives `ENODEV`, `flock` `ENOLCK` and `posix_fadvise` `ESPIPE`.

**Found by** an independent test of the clients.

**Cause.** The file is the client's, and a program has only a proxy for it. For such calls on another node's file the program goes to that node, but it cannot go to a client.

**Still open.** No fix has been tried. The program would need an opening of its own, by the file's path, which a workstation's file may not have on the farm.
The case `program-maps-and-locks-the-jobs-input-file` shows it.
