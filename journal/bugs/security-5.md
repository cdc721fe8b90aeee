# security-5: the operator's Ctrl-C in `vp attach` killed a job of the attached user's choice

A job could name any group as its terminal's foreground, and the client sent the keys' signals to that group with its own rights.

**Found by** an independent review of version 0.2.0 (f0d7619).

A signal that an attached client sends to a group is now sent with the rights of the job's owner, so it reaches nothing that the job could not signal itself.
The case is `operators-ctrl-c-reaches-only-the-attached-job`. It costs nothing.

`tcsetpgrp` now also asks for the session of a group's leader, unless the group is the caller's own, and gives `EPERM` for another session, `ESRCH` for 0 and `EINVAL` below that.
The case is `terminal-goes-to-no-group-of-another-session`. It costs a round trip for any other group, so one for each command of an interactive bash.

At first it still accepted a group whose leader had ended, since a process could ask only about another process. It now asks the group's members in that case (`Vproc::inspect_group`),
and gives `ESRCH` if there are none. The case is `terminal-goes-to-no-leaderless-group-of-another-session`.
