# security-155: a colleague's closed folder in /tmp is open on the machine where a frame makes it again

This is what [security-83](security-83.md) left. A frame away from home calls `mkdir` for a folder that is another user's at home, and closed to all but a group. It made a new one by its umask, and anybody on that machine could read what it wrote there.

**Found by** [an independent attack on the fix of security-83](../readings/logs-and-older-files.md).

**An attempt** gave the new folder the group, mode and ACL of home's, and marked it by its time of access so that its contents could be brought into that owner's folder. The case passed. But anybody who planted a folder at home then chose the rights
of a frame's private one, and could run code as its user. A `touch` also wiped the mark. We took it out again. `planted-folder-lets-nobody-write-in-a-frames-new-one`, `planted-folder-gives-no-rights-to-a-frames-new-one` and `frame-may-touch-a-colleagues-folder` guard against it.

**Fix.** Another user's folder only takes rights away. If home's is closed to anybody, or has an ACL, the frame's is made for its user alone. One that was to be open gets the mode 5700, whose extra bits do nothing there,
and is brought as the open folder would have been. So whoever plants a folder at home gains nothing. A `chmod` takes the mark off, since the program then relies on its own mode.

**Test.** `colleagues-closed-folder-stays-closed-where-a-frame-writes`.

**Cost.** Such a frame sees the mode 5700 on its folder, and passes that on to a copy ([security-522](security-522.md)).
