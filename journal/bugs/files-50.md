# files-50: frames that look for their output before they write it cannot be run twice if they cannot move

Under `need`, `if not isdir(out): makedirs(out)` or `shutil.copy(picture, "/tmp/out/1")` misses the last run's file, which is on the artist's machine. The job
fails, the older file is kept, and the new one stays on the farm. So it is for a linker's output in `/tmp`, and for any frame that has listed the folder.

**Cause.** The fix of files-3 and files-11: to vproc such a frame looks just like one that would have kept or added to the older file. Before that fix this shot
succeeded, and the other destroyed the file in silence, which was worse.

**Still open.** The older file would have to be brought to the frame, and its removal or renaming carried back. That was not tried. The case is
`frames-that-look-before-they-write-can-be-run-again`.

A user sees: a frame that cannot move, and that looks for a file or folder in `/tmp` before it writes there, fails the job if an earlier run left that name; both copies are kept and named.
