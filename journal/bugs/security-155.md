# security-155: a colleague's closed folder in /tmp is open on the machine where a frame makes it again

This is what [security-83](security-83.md) left. A frame away from home calls `mkdir` for a folder that is another user's at home, and closed to all but a group. It makes a new one by its umask, and anybody on that machine can read what it writes there.

**Found by** [an independent attack on the fix of security-83](../readings/logs-and-older-files.md).

**An attempt** gave the new folder the group, mode and ACL of home's, and marked it by its time of access so that its contents could be brought into that owner's folder. The case passed. But anybody who planted a folder at home then chose the rights
of a frame's private one, and could run code as its user. A `touch` also wiped the mark. We took it out again. `planted-folder-lets-nobody-write-in-a-frames-new-one`, `planted-folder-gives-no-rights-to-a-frames-new-one` and `frame-may-touch-a-colleagues-folder` guard against it.

**Still open.** Another user's folder may only take rights away. But a private folder's contents are never brought into another user's, so the job's record would have to say what it stands for, to all who share it.
The case is `colleagues-closed-folder-stays-closed-where-a-frame-writes`.

A user sees: what a frame writes into a colleague's closed folder in `/tmp` can be read by other users of the machine where it runs, until it ends, if the frame calls `mkdir` for that folder.
