# files-2103: a large removed file loses its last name while only a script has it open

Found by reading, while [files-1010](files-1010.md) was mended. If another machine removes a file of over 1 MiB from `$TMPDIR`, the server forgets it, so on NFS the script's next read would fail.

**Cause.** The question of who has a file goes only to real programs. It must also reach every agent that holds a file for `vsh`, even on a node where the job has no process. No such message exists, and none was tried.

**Open.** `scripts-large-temporary-file-lasts-after-its-removal`.
