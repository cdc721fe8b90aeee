# moves-54: a placed script ran another user's file in place of its own user's

This is a sibling of [security-1](security-1.md). A script that was placed on another machine, and ran `/tmp/tool`, ran what an attacker had put there.

**Found by** [an independent attack on the fixes to moves](../readings/moves.md).

**A first fix** asked home only about the last name of an executed path, and took every answer but "you are being moved" for leave to go on. So a process that was tied, or whose move was refused,
ran the file. So did one whose question got no answer. Links, folders, interpreters, files that are only opened, and all of `vsh` were not checked.

**Fix.** Before an open or an exec away from home, `find_planted` walks the path and a script's interpreter. It lists each name that is another user's, in a folder that others may write.
The answer about such a name now has three values: go on, you are being moved, or refused. To go on, the same user must own that name at home, or it must be the family's own making; a name that home
lacks may also be opened, but not executed. If home cannot be asked, the call fails with `EIO`. The child of a `vfork` is refused without trying to move it. The notice gives the reason why the move was refused.
A local name that the walk misses is answered with `ENOENT` there and then, since the attacker could put it back before the kernel looks.

An exec that misses a program which its user has at home now goes there, or fails the job, as an open does.

**Shown by** `another-users-file-is-never-run-by-a-placed-script`, `-by-a-tied-script`, `-by-a-placed-dash-script`, `-by-a-frame-that-cannot-move` and `-though-it-comes-and-goes`.
`frames-use-what-a-third-user-has-on-every-machine` guards against refusing too much. Why an untied frame once could not go home was not found; it would now fail, and say why.

**Cost.** On a cluster of several machines, a real program's open of a local path, and any exec outside the system's folders, waits for a thread of its agent. So does the open of a shared path that has a link in it or is
not in the kernel's cache. A shell that is away asks its agent once more for each such open or program. A folder in `/tmp` that users share, and that different users happened to make on two machines,
sends a frame home, or fails it.

Opens that create a file, renames and a program's loader came later, with [files-83](files-83.md).
