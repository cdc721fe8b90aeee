# files-5: bringing a file opened it to other users, and made a stranger's link the user's own (also security-2)

Files of a private folder were put in a stranger's folder of that name, or in a new one of mode 755. A file of mode 600 became 644, a project's group was
dropped, and a stranger's link came home as the user's.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Entries below a refused folder were still carried, missing folders were made with 755, and an entry had no owner or group.

**Fix.** The folders on the way are surveyed and brought like the rest, with mode, group and access list. An older folder will do only if it is as private.
Nothing is carried below a folder that has not arrived. A replaced file keeps its group and gains no reader. What is another user's is not brought.

**Shown by** `private-file-is-not-put-in-a-strangers-folder`, `private-file-stays-private-when-a-frame-writes-it`,
`strangers-link-does-not-become-the-users-own`, `private-leftovers-never-go-into-anothers-folder`, `leftover-in-a-private-folder-stays-private`,
`leftover-keeps-its-group`, `strangers-link-on-the-way-does-not-become-the-users-own`.

**Cost.** A private folder is no longer merged with the user's own public one of that name: the job fails instead.
