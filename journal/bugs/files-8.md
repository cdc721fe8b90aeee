# files-8: files were removed from under living processes, other jobs and other users

A frame's end took away another job's working folder, a cache that a sibling had also made, a file that a program on the next node had been given, and another
user's held lock file.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** "Needed" saw one node and one job. Everything in a private folder, and any empty or truncated file, counted as the frame's own. A lease that could
not be had counted as "not in use".

**Fix.** Only what the family is known to have made is removed: a file's time of birth shows whether an open made it, and files in private folders are listed
one by one too. Before a removal, all the machine's nodes are asked whether any process of any job depends on the thing (`ties::Dependents`); silence means yes.
A sibling that has also written it becomes its maker, so the last one removes it. The removal itself needs the surveyed inode, a lease, and no process working
in the folder.

**Shown by** `job-keeps-its-files-when-another-jobs-frame-ends`, `frame-keeps-a-file-that-another-frame-also-made`,
`argument-is-not-taken-from-a-program-on-the-next-node`, `another-users-lock-file-is-not-removed`.

**Cost.** One more round trip within the machine when a child leaves something. More originals stay: all of them on a file system that keeps no time of birth,
unless they were made with `O_EXCL`.
