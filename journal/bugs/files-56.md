# files-56: frames that each fill one entry of a cache in /tmp fail the job

Frames on several machines each miss a name in `/tmp`, and rename the same bytes into place. Since the fix of [files-3](files-3.md) the copies clash, and the job ends with status 1.

**Found by** [an independent reading of the late fixes](../readings/late-fixes.md).

We tried taking two renamed files with the same bytes for one. But they may be two counts that should have been added, under a lock that vproc cannot tie to them. That gave
a wrong count with status 0, which is worse, so we took it out again. `counts-under-a-shared-lock-are-not-taken-for-one` guards against it.

Comparing times would not help: frames seldom miss the name in the same instant, so on one machine most would have found the entry. They would have to be told, at the miss, that a sibling on another machine has made
the name, and be given its file. That was not built.

**Left open at first.** `frames-fill-one-cache-in-tmp` is expected to fail.

A user saw: frames on several machines that each miss one name in `/tmp` and then write it, as for a cache, fail the job even if they write the same bytes; the copies are kept and named.

**Ended: mended.** [One `/tmp`](../one-tmp.md) leaves nothing to copy or to go home for. Its case passes.
