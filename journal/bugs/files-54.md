# files-54: a lock on a shared mount with local locks keeps out nobody on another machine

On a mount with `nolock` or `local_lock`, `s6-svstat` on one machine says that a supervisor on another is not running.

**Not a bug of vproc's.** Shared paths are promised to be as on NFS, and such a mount is one whose operator has asked NFS not to share locks. With the usual
options the file server keeps them, and programs on all machines exclude each other. [machines.md](../../docs/machines.md) says so.

**Considered.** Such locks could be claimed from the job's registrar, as those on local files are (files-21). But vproc cannot tell such a mount from its
behaviour, and every lock on the file server would then cost a round trip. A database in WAL mode is kept on one machine whatever the mount.
