# files-1303: a second pass over a finished picture failed the job

Found by an independent test of the fixes for shared files.

A program filled a picture through a mapping, unmapped it, renamed it and ran a second pass elsewhere. The picture was right, and the job failed for mapping it on two machines.

**Cause.** A mapper was listed until it ended or executed a program. Since [files-1009](files-1009.md) the listing follows the inode through a rename.

**Fix.** Before a listed process forks, and at each of its flushes, the agent looks at its mappings. It tells the core of each file that has been unmapped and flushed, in `Unmapped`.
The look counts only if no thread is making a mapping meanwhile.

**What failed.** The first mend waited until all the process's files were unmapped, and until each thread that had mapped one had made another trapped call. See also [files-2300](files-2300.md) and [files-2301](files-2301.md).

**Tests.** `pass-may-map-a-picture-that-was-published-by-renaming`, `pass-may-map-a-picture-whose-painter-has-another-file-mapped` and `pass-may-map-a-picture-that-an-idle-thread-has-painted`.

**Cost.** One reading of `/proc/PID/maps` at each fork or flush of a listed process.
