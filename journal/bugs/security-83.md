# security-83: a private file or folder in /tmp was open to others on the machine where a frame wrote it

**How it showed.** A user had `/tmp/plate` with mode 600 at home, and a folder with mode 700. A frame on another machine overwrote the one and wrote into the other. Until it ended, anybody on that machine could read both.
And a folder that stood in for one of a project's group, with mode 770, was open to the user's primary group.

**Found by** [an independent attack with the source and an ordinary account](../readings/attack.md).

**Cause.** On one machine the frame would have found the older file, with its mode. Away from home it made a new one by its umask. A folder that stands in was given home's mode but not its group.

**Fix.** Before a real program makes a local name with `mkdir`, or with an `open` that would accept an older file, its home is asked. If the user has something of that kind there which others may not read,
the new one is made private, and then gets that group and mode. A folder that stands in gets them in the same way. Where the group cannot be given, the thing stays private.

**Tests.** `private-file-is-not-readable-where-a-frame-writes-it` and `folder-that-stands-in-for-a-projects-keeps-its-group`.

**Cost.** Each such call asks the daemon, and away from home it waits for home's answer, unless it is in a folder that its family made with mode 700. This was not timed.

**What that left.** ACLs were not copied, so the copy's group got what the ACL's mask allowed. Home was not asked for `openat2`, or for a program that had changed its user. Now it is, and the new thing gets home's ACL,
and a folder its default ACL too, with the rights of the program that made it. A file that is made under the name of another user's closed file stays private.

The cases are `file-that-an-acl-closes-is-not-readable-where-a-frame-writes-it`, `private-file-is-not-readable-where-a-frame-writes-it-by-openat2`, `private-file-is-not-readable-where-a-frame-that-gave-up-root-writes-it`
and `private-folder-and-colleagues-file-stay-closed-where-a-frame-writes`. Home's answer is longer by those lists.

**Limits.** The `migrate` builtin gives a process another home, whose files it then means, so the job's first machine is not asked. A folder that is made under the name of another user's gets only the umask: see [security-155](security-155.md).
