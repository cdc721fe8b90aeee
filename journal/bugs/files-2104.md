# files-2104: the way to a local folder was trusted for 50 ms

Found by reading, in an independent test of 0.3.0. It was not shown on a running farm.

After a link such as `current` was changed, a busy program's calls could be screened as if they went to the old folder. So they could miss a comparison or a refresh.

**Cause.** `WalkMemo` forgot a way only after 50 ms, at news, or at the job's own rename or link. A program outside the job gives no news, and the job's own changes are counted before the kernel makes them.

**Fix.** Each answer is checked by one `statx` of the path as it was given, or of the last folder on it that exists.

**Cost.** That system call. It was not measured.

**Test.** `WalkMemoTest.FollowsALinkThatAnOutsiderHasJustChanged`, in `tests/agent`.
