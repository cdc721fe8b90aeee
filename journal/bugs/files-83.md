# files-83: another user still got a frame's output, or had their loader run

These were left by the fix of [moves-54](moves-54.md). A user who kept making and removing `/tmp/log` or `/tmp/out` on a frame's machine got what the frame wrote or renamed there.
And a program whose dynamic loader is in `/tmp` ran another user's.

**Found by** [an independent attack on the fixes for planted files, stand-ins and locks](../readings/files.md).

**Fix.** An open that would create its file now fails at once if the walk missed a folder on the way. If it missed only the last name, the open is made with `O_EXCL`, and begun again if the name
has been taken meanwhile. Both paths of a `rename` are walked, and so is the loader that a program names.

**Shown by** `frame-never-writes-into-another-users-file-that-comes-and-goes` and `another-users-loader-is-never-run-by-a-frame-that-cannot-move`.

**Cost.** A `rename` that may be local waits up to three more times for a thread of the agent. `vsh` gives up with "File exists" after losing the race a hundred times in a row.

**Limits.** The instant after the walk is still open to `openat2`, to a program that has changed its user, to an open through a shared or dangling link, and to `vsh`'s relative paths below a local place.
`stat`, `mkdir` and `link` are not walked. None of these was staged.
