# jobs-9210: a detached script's lock on its own file kept nobody out

Two jobs were both inside `exec 9<"$0"; flock -n 9`.

**Found by** an independent test of the core.

**Cause.** The interpreter got a private copy at every open of its script's name.

**Fix.** While it has one copy open, a further open gets the file. If it calls `flock` on a copy itself, the file takes the copy's place. Any other process's `flock` of a copy is refused, with a notice.

**Cost.** One `readlink` for each `flock` in a detached job. A shared record lock on a copy is still private.

**Test.** `detached-script-that-locks-itself-runs-once-at-a-time`, `detached-python-script-that-locks-itself-runs-once-at-a-time`.
