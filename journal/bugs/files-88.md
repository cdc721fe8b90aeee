# files-88: an older file stayed at home when a frame had overwritten and removed its own

A frame on another machine truncates `/tmp/working`, and later removes or renames it. On one machine the older file of that name would be gone. Here it stays at home, since only what a frame leaves is brought.
If the frame has first looked at the name, the job fails ([files-80](files-80.md)).

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Fix.** When a program away from home removes or renames a file that would have replaced home's, the call waits while home is asked. An older file there that is the user's, writable, and directly in a local place is removed.
It must not have changed in any way since the job began: at first an old file that had been moved to that name meanwhile was removed too, and so lost.
Any other older thing stays, and the job fails: on one machine the frame might have been stopped before it wrote, as by a folder that exists. One that has been written since the job began is taken to be a sibling's, and is left alone.

**Shown by** `frame-that-writes-and-removes-a-file-leaves-no-older-one`, `frame-that-renames-its-draft-leaves-no-older-one` and `file-moved-under-a-frames-working-name-is-not-removed`.

**Cost.** Each local `unlink` or `rename` of a real program asks the daemon, unless it is known to be at home, and for such a file it waits for home. A frame that makes a folder, and writes and removes a file in it, now fails its job if an earlier run left that file at home.

**Limits.** If home does not answer, its file stays and nothing is said.
