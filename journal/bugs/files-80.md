# files-80: an empty folder was taken for the artist's, and an older picture was overwritten

The fix of [files-50](files-50.md) makes an empty *stand-in* for a folder that a frame cannot go to. A frame that renamed it as a backup, and wrote a new picture, overwrote the old one with status 0.
`rmdir`, `chmod`, a listing by a plain descriptor (as in `shutil.rmtree` and `tar`) and one through a link also gave wrong answers in silence.
So did a frame that had been told of an older file, wrote its own, and removed or renamed that.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Cause.** A stand-in was known only by its path, on one node, and only when it was opened with `O_DIRECTORY`.

**Fix.** It is marked by a time of access in 2038, so every node knows it under any name. It has the real folder's group and time of change. Opening it fails the job if home's folder holds anything. Removing, renaming,
replacing or altering it fails the job, and what is then written there replaces nothing. So does removing or renaming a file that the job was told of, while the older one is still at home.

**Shown by** `frame-that-cannot-go-home-takes-no-empty-folder-for-the-artists`.

**Cost.** A local `rmdir`, `rename` or `chmod` waits for a thread of the agent. A frame that opens a stand-in only to sync it, or gives it the mode that it has, fails the job.
