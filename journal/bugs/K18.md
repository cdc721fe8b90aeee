# K18: a lock on a shared mount with local locks keeps out nobody on another machine

On a mount with `nolock` or `local_lock`, `s6-svstat` on one machine says that a supervisor on another is not running.

**Not a bug of vproc's.** Shared paths are promised to be as on NFS, and such a mount is one whose operator has asked NFS not to share locks. With the usual
options the file server keeps them, and programs on all machines exclude each other. [machines.md](../../docs/machines.md) says so.

**Considered.** Such locks could be listed with the job's registrar, as those on local files now are (files-21). But that list knows only that a living process
has once taken a lock. A script that fills a database and then has its frames add to it in turn would fail, though nothing was wrong.
