# jobs-9214: a resume rendered into the backup of its folder

After `mv sh010 backup; cp -a backup sh010`, it gave 0 and left `sh010` stale.

**Found by** an independent test of frames and retries.

**Cause.** The folder was followed by its inode.

**Fix.** A resumed job takes the folder that is at the path. It follows the inode only if there is none, and says so.

**Cost.** None.

**Test.** `resume-does-not-render-into-the-backup-of-its-folder`.
