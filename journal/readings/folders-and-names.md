# An attack on the fixes to folders, names and /tmp

This is a reading, by someone who did not write them, of the fixes to [shell-240](../bugs/shell-240.md), [files-234](../bugs/files-234.md), [security-155](../bugs/security-155.md), [files-233](../bugs/files-233.md),
[files-225](../bugs/files-225.md), [streams-410](../bugs/streams-410.md) and [room-82](../bugs/room-82.md), as they stood at commit 5d2cd486. About 150 small jobs ran on separate machines, once with the fixes and once on ccae3505,
which is from before them, and the results were compared. What follows describes that commit. The bugs' own entries say what has been mended since.

## What the fixes broke

- **files-234.** `vp run` hung if a mere word of its text was a link that led to a stalled mount, as in `echo all shows are done`. This needed no workstation.
- **files-234.** A workstation's job that used to be refused now used the farm's `/tmp` with status 0, if the artist made the file after the start, or if a hidden name was given in pieces, as in `/tmp/$name`.
- **files-234.** `sort -T /tmp *.txt`, and any text with both `/tmp` and `ls`, `find`, `du` or `*`, was refused if `/tmp` held an unrelated file. So was `tmp=3` in a folder with a link called `tmp`.
- **shell-240.** After `umount -l`, the kernel gives a folder's path from the top of the detached mount. The shell took that for its folder's new path. On a mount like sshfs, a frame on another machine then overwrote a file of another folder.
- **streams-410.** `ls -l /proc/self/fd` failed in a program that had inherited a far folder, since the descriptor's own name was taken for a path through it.
- **files-225.** A frame wrote to one name of an older file with two, and then renamed another file onto that name. The other name kept its old contents, with status 0. And a new file got the mode of a private one that its link replaced.
- **files-233.** A link's name was sought as any part of the command line. So `--cache-size=5` sent home every frame that found its machine's `cache` by itself, and a frame that could not go failed the job.
- **security-155.** A copy that a frame made of such a folder, by `cp -r` to a shared path, had the mode 1700, and so was closed to the team.

## What was wrong before them too

- After `umount -l` of a share, a script's programs on that machine started in the path from the top of the mount, which may be `/`. `rm old` removed another folder's file.
- `bash -c 'rm -f cache/old'`, with `cache` a link into `/tmp`, removed the file of the machine where it ran.
- `fchdir`, `unlinkat` and `mkdir` through a far folder's descriptor failed, and the shell's own `[ -e /dev/fd/3/picture ]` was false.
- A default need missed a script with no `#!` to which bash gave 30,000 arguments.

## What held

A shell whose folder was renamed, renamed back or removed gave the same answers as before, and 300 signals amid 300 `&` lost and repeated no command. A file that a workstation's job left in `/tmp` was named in each of 15 ways of leaving it,
among them by an orphan and by a detached job. Hard links arrived as one file, also 21 of them and those of `cp -al`. Scripts with no `#!` got their arguments, input, functions and status under a default need,
and one that ran itself again did not wait for its own licence. A frame's files in a colleague's folder of mode 770, 2770, 1733 or 775 arrived as before.

## The tests

Of the fixes' 15 cases, 14 fail on ccae3505, and the other guards against a false refusal. All passed six times of six with the fixes. They wait for conditions, and their few sleeps only give frames time to spread.
No older test was changed. The list of open bugs lost the lines of the mended ones, and has new cases for what is left of shell-1 and shell-240.

No real NFS, sshfs, Gluster or Ceph was run, and no node was killed during these jobs.
