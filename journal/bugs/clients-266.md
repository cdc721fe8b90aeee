# clients-266: a stdin that is a file cannot be mapped, locked or advised

**Found by** an independent test of the clients.

**Cause.** The file is the client's, and a program has only a proxy for it. For such calls on another node's file the program goes to that node, but it cannot go to a client.

**Open at 2262ee74.** No fix has been tried. The program would need an opening of its own, by the file's path, which a workstation's file may not have on the farm.
The case `program-maps-and-locks-the-jobs-input-file` shows it.

**Mended.** The client takes `flock`, and advice is accepted. A mapping or a record lock uses an opening on the program's machine, if the path leads to that very file. Where it does not, as for a workstation's own file, those two are **refused aloud**. [The design](../redirected-files.md) has the rest.

**Open.** If a job's stdin is a file that only the workstation has, `mmap` and record locks on it are refused.
The case `program-maps-and-locks-a-workstations-own-input-file` asks for the right result, and is expected to fail.
