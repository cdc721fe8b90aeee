# files-1010: closed temporary files filled the scratch folder

Forty files of 4 MiB, each removed as soon as it was made and closed soon after, filled 64 MiB.

**Found by** an independent test of shared files.

**Cause.** A removed file of up to 1 MiB keeps its hidden name until the job ends. Its size was taken at the removal, when a temporary file is empty.

**Fix.** If a program makes a file with `O_EXCL`, and removes it before it has sent any news, the file is weighed once nothing on that node has it open. If it is large, the job is then asked about it as usual.

**What failed.** [The first mend](../paths/weigh-removed-files.patch) weighed every small file again at pauses that doubled. That missed a file that is filled late.
And only real programs answer the question, so it took the last name from a file that a script had open ([clients-1302](clients-1302.md)).
Until [files-2103](files-2103.md) is mended, any other file that grows after its removal therefore keeps its room until the job ends.

**Cost.** While such a file is open, the agent lists its programs' descriptors twice a second.

**Tests.** `closed-temporary-files-give-their-room-back` and `temporary-file-that-is-filled-late-gives-its-room-back`.
