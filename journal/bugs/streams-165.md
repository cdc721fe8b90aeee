# streams-165: a detached job's `>/dev/fd/3` did not empty a file that it appended to

After `exec 3>>notes`, `echo second >/dev/fd/3` empties `notes` on Linux, and in a job with a client. In a detached job it appended.

**Found by** [an independent attack on the mends that followed c1bb838](../readings/mends-of-mends.md).

**Cause.** The fix of [streams-23](streams-23.md) spares a detached job's log under any descriptor, and took every file that is open for appending for that log.

**Fix.** The job's first shell marks the opening that is its log, and the mark travels with the stream. Any other file that a shell has opened is emptied.

**Tests.** `detached-job-empties-its-own-file-through-dev-fd`. `detached-job-keeps-its-output-through-dev-stderr` and `detached-job-keeps-its-output-through-a-saved-descriptor` guard the log.

**Cost.** A reference in an image has one more field.

**Limits.** A descriptor that a shell has inherited from a real program may have lost the mark, so one that appends is still spared.
