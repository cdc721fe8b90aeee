# night-1101: a next attempt waits only for its own directory's server

**Found by** reading, as what the mend of [operator-1013](operator-1013.md) leaves.

**Cause.** The attempt's prologue waits for the job's directory, and knows of no other mount that the job has used.

**Open.** No fix has been tried. It is shown by `next-attempt-waits-for-a-late-server-that-is-not-its-directorys`.
