# fixes-10103: a retry gave 0 with half a picture in a folder of `-o`

The renderer skipped the half picture, and wrote the next.

**Found by** an independent test of the fixes.

**Cause.** Any change in a folder counted for all of it.

**Fix.** The next run fails unless it writes again each file that changed there in an unfinished one.

**Tests.** `half-picture-in-a-folder-of-outputs-does-not-give-0` and `half-picture-in-a-folder-is-not-passed-over`.
