# security-82: the marker of a TMPDIR told its name, so another user could stop jobs

**How it showed.** A user watched the scratch folder with inotify, read each marker (promises-4) as it appeared, and made the folder first. The other user's job ended with 137, as in security-9.

**Found by** [an independent attack with the source and an ordinary account](../readings/attack.md).

**Cause.** The marker's name was a hash, but it is a link, whose text anybody can read, and that text named the folder.

**Fix.** The text repeats the marker's own name.

**Test.** `another-user-cannot-read-a-tmpdirs-name-before-it-is-made`. It races, and failed in its one run before the fix.
