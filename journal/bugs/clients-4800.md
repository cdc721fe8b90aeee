# clients-4800: a detached job reads another job's list

Found by an independent test of the fixes to the clients. **Open.**

If the file in `vp run --detach ./shot <list` is replaced just after `vp` returns, the job reads the new file and gives 0.

**Cause.** `give_input` passes only the path, and the prologue opens it after `vp` has returned. If the file has been removed, the job gives 126.

**Fix, in part.** `vp` passes a stamp with the path: the size, a CRC of the first 64 KiB, and for a longer file its time in seconds. `vpinput` compares the file that it has opened. If it differs, stdin is withheld and a read of it fails the job.
An inode is no part of the stamp, since each machine may number its own.

**Cost.** A list that is edited, or added to, before an attempt begins can no longer be read by it. Two files of one size that differ only beyond 64 KiB, and were written in the same second, are taken for one.

**Test.** `detached-job-reads-the-list-that-it-was-given` and `detached-job-fails-if-it-reads-a-list-that-it-lacks`.

**Open:** the job should read the old file, and fails instead. See `detached-job-reads-a-list-that-has-been-replaced`. To send the bytes with the job was not built: they would be stored with its plan, and the job would get a pipe, which cannot be put back for a retry.
