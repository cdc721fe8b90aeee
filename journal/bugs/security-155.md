# security-155: a colleague's closed folder in /tmp is open on the machine where a frame makes it again

This is what [security-83](security-83.md) left. A frame away from home calls `mkdir` for a folder that is another user's at home, and closed to all but a group. It makes a new one by its umask, and anybody on that machine can read what it writes there.

**Found by** [an independent attack on the fix of security-83](../readings/logs-and-older-files.md).

**Still open.** The folder could be made private, as a file is. But a private folder's contents are never brought into another user's folder, so by reading each such shot would then fail. That was not built.
The case is `colleagues-closed-folder-stays-closed-where-a-frame-writes`.

A user sees: what a frame writes into a colleague's closed folder in `/tmp` can be read by other users of the machine where it runs, until it ends, if the frame calls `mkdir` for that folder.
