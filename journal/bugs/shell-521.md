# shell-521: after its share was detached, a script's programs ran in the wrong folder

After `umount -l`, a script in `/mnt/share/home` started its programs in `/home`, with status 0, and `rm old` removed a file there. With the fix of [shell-240](shell-240.md), frames on other machines did so too.

**Found by** an independent attack on the fix of shell-240.

**Cause.** The kernel gives the path of a folder on a detached mount from the top of that mount.

**Fix.** A path that has changed is believed only if its mount is still listed. Otherwise the old path stands, which leads to the share once that is mounted again.

**Tests.** `scripts-programs-stay-in-its-folder-when-its-mount-is-detached` and `frames-stay-in-their-folder-when-the-scripts-fuse-mount-is-detached`.
