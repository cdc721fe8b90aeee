# files-1316: a local file that a frame replaces and then removes is still there for its script

Found by an independent test of the mends to shared files.

**Cause.** The mend of [known-11](known-11.md) judged the inode's age, and not the name's. That mend has been taken out, so this is now one more form of known-11.

**Fix.** As for known-11.

**Test.** `local-file-that-a-frame-edits-and-removes-is-gone`.
