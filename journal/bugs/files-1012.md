# files-1012: updates under flock were lost if the lock file was closed to unlock

Found by an independent test of the shared files of 0.3.0.

Three frames raised a counter 45 times under `with open("lock", "a")`, and it ended at 32.

**Cause.** A program's closes are trapped, and flush its files, once it has locked a shared file. `follow_lock` took only a regular file for one.
Away from its keeper, a file that is opened to append is a proxy, which is a pipe. A folder was passed over too.

**Fix.** A proxy and a folder count. Once closes are trapped, closing any far file's proxy is news, since it may have been locked before a move.

**Tests.** `frames-lose-no-update-under-a-lock-file-opened-for-appending`, and for folders `seeded-changes-to-shared-files-look-as-on-one-kernel`.

**Cost.** Such a program's closes stop for the agent, as those of one that locks a plain file always did.
