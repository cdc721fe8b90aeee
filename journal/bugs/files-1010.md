# files-1010: closed temporary files filled the scratch folder

Forty files of 4 MiB, each removed as soon as it was made and closed soon after, filled 64 MiB.

**Found by** an independent test of shared files.

**Cause.** A removed file of up to 1 MiB keeps its hidden name until the job ends. Its size was taken at the removal, when a temporary file is empty.

**What failed.** [A mend](../paths/weigh-removed-files.patch) weighed such a file again at pauses that doubled, and asked the job about it once it was large. That passed the first case, but not for a file that is filled late.
And only real programs answer the question, so it took the last name from a file that a script had open ([clients-1302](clients-1302.md)), which is worse. It was taken out.
The question must first reach every agent that holds a file for `vsh`, even on a node where the job has no process.

**Open.** `closed-temporary-files-give-their-room-back` and `temporary-file-that-is-filled-late-gives-its-room-back`.
