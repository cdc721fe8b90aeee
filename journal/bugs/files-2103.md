# files-2103: a large removed file lost its last name while only a script had it open

Found by reading, while [files-1010](files-1010.md) was mended. If another machine removes a file of over 1 MiB from `$TMPDIR`, the server forgets it, so on NFS the script's next read would fail.

**Cause.** The question of who has a file went only to real programs.

**Fix.** It goes to the agent of each node where the job has any process, which also answers for the files that it holds. The test is `scripts-large-temporary-file-lasts-after-its-removal`.

No listing names a node that the job has left, and that still keeps a file open for it. To ask every node would cost a thousand messages for each question.
So each node that is asked names the homes of the files that the job holds there, and those are asked too: `moved-scripts-large-temporary-file-lasts-after-its-removal`.
