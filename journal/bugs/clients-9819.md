# clients-9819: a frame's log cannot be read where its folder is a link only on the workers

Found while clients-9607 was mended. **Open.**

**How it shows.** `/site/shows` is the shared folder everywhere, but on the workers it is a link to `/site/nas`. On a workstation, `vp logs J NAME` gives 1: "/site/nas/1.log has been removed, or is not on this machine".

**Cause.** The history has the log by the worker's physical path.

**What a fix needs.** The path with its links too, in each need's facts and in the history's lines. It has not been tried.

**Test.** `wrangler-reads-the-log-of-a-frame-from-a-folder-that-is-a-link-on-the-workers`.
