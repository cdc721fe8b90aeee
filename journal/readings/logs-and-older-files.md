# Attempts against the fixes of files-88, files-96, streams-83, core-90, security-83 and promises-40

These fixes changed no existing test or case.

**What broke.** files-88 removed an old file that had been moved to the frame's working name during the job. That is mended. streams-83 brought streams-155. security-83 left security-155, and promises-40 left promises-155.

**What held.** A record lock outlasts an append that is made at the keeper. 600 such appends under a timer's signal every 3 ms were each made once, in order.
They go to the keeper after a move too, and through copies that a thread, `bash`, `dash` or `vsh` writes. Twelve threads on three machines lost and doubled none of 6,000, nor any after a rename.
A lock that the `flock` program takes on a shell's log holds through three rounds of locking, appending, unlocking and appending again.

**Only read.** A file that is made with `O_EXCL` or `O_APPEND`, or after a look at its name, or by `mv -n`, removes nothing at home. Nor is another user's file removed, even for root.
If home's file has a second name, that keeps the old contents, where one machine would have overwritten them. Only root's agent acts on a write's `Maker`.

**Explained later.** In seed 720103 of the promise check, one of eight frames' lines was missing from a log on the imitated NFS, with status 0. There were moves and a new view, but no fault. That build had the fix of streams-83.
About 420 runs of the same job, under moves and mostly under drains too, some with stalled nodes, lost nothing. Nor did about 280 without these fixes. A reading of the keeper's messages found no way to two keepers. The cause was [streams-160](../bugs/streams-160.md).
