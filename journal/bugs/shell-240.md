# shell-240: on FUSE, a script's commands on other nodes miss that its folder has been renamed

A script's folder was renamed to `published`, and a new one took its name. A command that the script then started with `&` overwrote a file in the new folder, with status 0.

**Found by** a review of the differences from Linux that the documents admitted.

**Cause.** A node finds a shell's folder by its inode ([shell-1](shell-1.md)). On FUSE it went by the path, since a server such as sshfs numbers inodes afresh for each mount.

**Fix,** in two parts.

- A shell that has started a program in its folder, and has waited for a child since it last looked, asks for the folder's present path before `&` and `migrate`. The agent reads that from the descriptor that it holds, so no file server is asked.
- Where a FUSE mount passes on its server's numbers, a folder with another number is not taken for the shell's. The shell ends with an error instead. Such a mount is known by its type (Gluster, Ceph, JuiceFS), or by a top folder whose number
  is no counter's first and no disk's. The number is never searched for, since with no time of birth it could lead to a stranger. None of those three servers was run.

**Tests.** `shell-stays-in-a-renamed-folder-on-a-fuse-file-server` and `frame-spares-its-folders-successor-on-a-fuse-file-server`. `frames-find-their-folder-on-a-fuse-file-server-that-counts-inodes` guards against a false refusal.

**Cost.** One question to the agent for the first `&` after a wait. The shell's image has one more field.

**What was left is refused aloud.** Neither part helps a shell that has already left, on a mount that counts its inodes. To the second machine, the folder and its successor
then differ in nothing that it can ask for. One machine cannot tell how a FUSE mount numbers its inodes, so [every FUSE mount is refused](../epochs.md) until the operator declares it, and SMB without `serverino` always is.
An operator who declares such a mount against the documents gets the old behaviour. The case is `mount-that-counts-inodes-is-refused`.

**Open.** Jobs cannot use a mount whose inodes each machine numbers for itself, such as sshfs.
The case `frame-writes-in-its-renamed-folder-on-a-mount-that-counts-inodes` asks for the right result, and is expected to fail.
