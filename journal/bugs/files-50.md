# files-50: frames that look for their output before they write it could not be run twice if they could not move

Under `need`, `if not isdir(out): makedirs(out)` or `shutil.copy(picture, "/tmp/out/1")` missed the last run's file, which is on the artist's machine, and the job failed. So did a linker, which removes its output first.

**Found by** [an independent attack on the fixes for ties and leftovers](../readings/files.md).

**Cause.** The fix of files-3 and files-11. A frame that has been told "no such file" may have acted on that, so what it writes must not replace the older file.

**Fix.** It is no longer told so. If a real program cannot go home, and home has a file of the user's from before the job, `stat` and `access` answer with that file's facts. `unlink` has it removed there.
For a folder, an empty one with the same mode is made here. The frame then knows what it would know on one machine, and may overwrite the file. Whatever needs the older bytes or names still fails the job: reading
the file, or listing the folder while home's holds anything. So do `rename` and `link` of such a file, which used to fail in silence. A program with mounts or rights of its own gets none of this.

The empty folder at first gave wrong answers of its own ([files-80](files-80.md)).

**Shown by** `frames-that-look-before-they-write-can-be-run-again` and `frame-that-cannot-go-home-sees-that-an-older-file-exists`.

**Cost.** Each miss in a local place reads the program's rights and namespaces. The file has device 0, one link, and one time for all three.
