# shell-240: on FUSE, a script's commands on other nodes miss that its folder has been renamed

A script's folder was renamed to `published`, and a new one took its name. A command that the script then started with `&` overwrote a file in the new folder, with status 0.

**Found by** a review of the differences from Linux that the documents admitted.

A node finds a shell's folder by its inode ([shell-1](shell-1.md)). On FUSE it goes by the path, since a server such as sshfs numbers inodes afresh for each mount.

**Still open.** Three ways were considered, and none was built.

- To trust the numbers where they are the server's own, as Gluster's are. Nothing says whether they are the same on every machine, and with no time of birth a removed folder's number would lead the script into a stranger.
- To have the shell ask for its folder's present path before each fork. That shows only a rename that was made on its own machine, and a stalled mount would then hold up forks that need no file.
- To keep such a shell and its children on their node. No shot on such a farm would spread.

`shell-stays-in-a-renamed-folder-on-a-fuse-file-server` shows it.

A user sees: On a file server that is mounted by FUSE, if a script's folder is renamed and another takes its name, the script's commands on other nodes work in the new one, and can overwrite its files.
