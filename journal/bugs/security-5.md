# security-5: the operator's Ctrl-C in `vp attach` killed a job of the attached user's choice

A job could name any group as its terminal's foreground, and the client sent the keys' signals to that group with its own rights.

A signal that an attached client sends to a group is now sent with the rights of the job's owner, so it reaches nothing that the job could not signal itself.
The case is `operators-ctrl-c-reaches-only-the-attached-job`. It costs nothing.

**Still open.** `tcsetpgrp` still accepts a group of another session, where Linux gives `EPERM`. The keys can then reach another job of the same user.
