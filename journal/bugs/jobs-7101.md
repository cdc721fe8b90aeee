# jobs-7101: a second `vp resume J` rendered nothing, and gave 0

**Cause.** An attempt gets one successor, so that the request can be repeated after a node's failure. A user's second call was taken for such a repeat, and printed the ID of an attempt that had ended.

**Fix.** `vp` first finds the latest attempt, and asks for that one's successor. Its own repeats still name one attempt. If the latest is running, it gives 1: to print that ID would hide that a frame which was removed since is not rendered.

**Tests.** `resume-by-the-first-id-renders-nothing`, `job-is-resumed-once`.
