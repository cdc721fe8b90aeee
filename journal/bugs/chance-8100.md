# chance-8100: a program's looks were screened because some mount had just changed

**Found by** a chance failure of `running-programs-heed-mounts-that-come-and-go`, which printed "seen" for "unseen" in 4 or 5 of 40 copies that ran at once.

No answer was wrong. The program and all its descendants paid for [the screen](../unseen-looks.md), which they did not need.

**Cause.** Looks may go unseen only if the job's `TMPDIR` exists. The agent asks with `RESOLVE_CACHED`, so as never to wait for a file server.
The kernel gives such a lookup up with `EAGAIN` if any mount on the machine changes meanwhile, in whatever namespace. Each job's start and end changes some.
A trace showed this in 11 of 120 copies, for a folder that existed, and up to four times in a row.

**Wrong guesses.** That the program began before its node was known to be the model, or before the mounts were known; and that another node was still making the folder. The trace showed none of these.

**Fix.** The lookup is made up to 64 times. Of 150 copies of the case's start, 30 at a time, none then failed. The other three cached lookups fall back on a slower path for that one call.

**Test.** That case. None makes the storm of mounts on purpose, since that would hold up the cases beside it.
