# security-522: the copy of a folder that stands for a colleague's closed one is closed to the team

A frame away from home made `/tmp/team` again, which is a colleague's at home, with the mode 770. It published the folder by `cp -r`, and the copy had the mode 1700, where Linux gives 750.

**Found by** an independent attack on the fix of [security-155](security-155.md).

**Cause.** That fix keeps the frame's folder for its user alone, and `stat` shows so.

**Left open at first.** The fix stays, since a copy that is too private is less harm than a folder that anybody can read. To give the folder home's group and mode was the first attempt at security-155, and let a stranger choose its rights.
The case is `copy-of-a-colleagues-folder-is-open-to-the-team`.

A user saw: if a frame makes again a colleague's closed folder in `/tmp` and copies it to a shared path, the copy is closed to the colleague's group too.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
