# night-1306: a next attempt waited for ever for a directory that had been removed

Found by an independent test of the fixes to retries.

**Cause.** Any missing directory was taken for a late mount.

**Fix.** It waits only if the path ends in an empty folder.

**Test.** `next-attempt-ends-if-its-directory-was-removed`.
