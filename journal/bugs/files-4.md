# files-4: a frame that had given up root wrote with root's rights (also security-4)

In root's job, a frame run by `setpriv` overwrote root's files on the parent's machine, and could have root's private files taken off its own by naming them
through a link and `..`.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Survey, copy and removal used the job's rights. Paths had `..` cancelled without following links.

**Fix.** A bond records the user and group of a maker that has given up any of root's rights. The agent's thread takes those on, with no capabilities and no
further groups, for each step (`files::ActingAs`). The links on the way to a new name are always followed before it is noted. Root's own copies keep their
owner.

**Shown by** `frame-that-dropped-root-cannot-write-roots-files`, `leftovers-of-a-child-that-gave-up-root-are-not-roots`,
`frame-that-gave-up-root-takes-none-of-roots-files`, `leftovers-of-a-child-that-gave-up-root-are-its-users`.

**By a terminal.** Such a frame could also name another user's group as the foreground of its own pseudo-terminal, and type Ctrl-C there, which was sent with the
job's rights. `tcsetpgrp` (security-5) now gives `EPERM` if the group's leader is in another session, or, if it has no leader left, unless the
caller could signal it. That costs a round trip. The case is `frame-that-gave-up-root-signals-no-other-job-by-a-terminal`.

**Cost.** What such a frame could reach only through a further group is named, and not brought.
