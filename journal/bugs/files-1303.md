# files-1303: a second pass over a finished picture failed the job

Found by an independent test of the fixes for shared files.

A program filled a picture through a mapping, unmapped it, renamed it and ran a second pass elsewhere. The picture was right, and the job failed for mapping it on two machines.

**Cause.** A mapper was listed until it ended or executed a program. Since [files-1009](files-1009.md) the listing follows the inode through a rename.

**Fix.** Before a listed process forks, or sends news that needs a flush, the agent looks at its mappings. If it has unmapped all its shared files, they are flushed and the core takes it off the lists.
The look counts only if no thread may be making a mapping meanwhile. The message is `SharedMappings` with no child.

**Test.** `pass-may-map-a-picture-that-was-published-by-renaming`.

**Cost.** One reading of `/proc/PID/maps` at each such call of a listed process.

**Not mended.** A process stays listed for all its files while it has any of them mapped, or while one of its threads has made no trapped call since its `mmap`. The false alarm remains then.
