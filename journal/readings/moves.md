# A second reading of the fixes to moves

No existing test was changed for these fixes, so none is less strict.

What broke, each with a case:

- The flush before a program leaves its machine told a watcher that its file was closed ([moves-8](../bugs/moves-8.md)).
- A move's flush swallowed a write error ([moves-53](../bugs/moves-53.md)).
- Two exports with the same inode numbers passed for one ([moves-1](../bugs/moves-1.md)).
- A placed script ran another user's file from `/tmp` ([moves-54](../bugs/moves-54.md)).
- A drain parted the openings of one log ([moves-21](../bugs/moves-21.md)), and real programs that open one by themselves lose lines ([moves-50](../bugs/moves-50.md)).

What held, by reading only: device numbers are translated for `stat` by path as well as by descriptor; each thread's rights and namespaces are compared; a failed look at a sharer means "shared"; and a sender of pages cannot outlive its freeze.

Real NFS, daemons without root and memory protection keys were not tried.
