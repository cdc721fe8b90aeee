# security-83: a private file or folder in /tmp was open to others on the machine where a frame wrote it

**How it showed.** A user had `/tmp/plate` with mode 600 at home, and a folder with mode 700. A frame on another machine overwrote the one and wrote into the other. Until it ended, anybody on that machine could read both.
And a folder that stood in for one of a project's group, with mode 770, was open to the user's primary group.

**Cause.** On one machine the frame would have found the older file, with its mode. Away from home it made a new one by its umask. A folder that stands in was given home's mode but not its group.

**Fix.** Before a real program makes a local name with `mkdir`, or with an `open` that would accept an older file, its home is asked. If the user has something of that kind there which others may not read,
the new one is made private, and then gets that group and mode. A folder that stands in gets them in the same way. Where the group cannot be given, the thing stays private.

**Tests.** `private-file-is-not-readable-where-a-frame-writes-it` and `folder-that-stands-in-for-a-projects-keeps-its-group`.

**Cost.** Each such call asks the daemon, and away from home it waits for home's answer, unless it is in a folder that its family made with mode 700. This was not timed.

**Still open.** ACLs are not copied, so the copy's group gets what the ACL's mask allowed. Home is not asked for `openat2`, or for a program that has changed its user. No fix was tried. The cases are
`file-that-an-acl-closes-is-not-readable-where-a-frame-writes-it`, `private-file-is-not-readable-where-a-frame-writes-it-by-openat2` and `private-file-is-not-readable-where-a-frame-that-gave-up-root-writes-it`.
Nor is a file of the job's first machine asked after once the `migrate` builtin has given a process another home.

A user sees: while a frame on another machine rewrites a private file in `/tmp`, others on that machine can read it, if an ACL kept them out, if the frame uses `openat2`, or if it has given up root.
