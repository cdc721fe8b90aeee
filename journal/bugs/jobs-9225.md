# jobs-9225: `vp skip` gave 0 for frames that the job had yet to queue

`vp skip J beauty.2,7` skipped frame 2, and frame 7 was rendered later.

**Found by** an independent test of frames and retries.

**Cause.** One match was enough for a word.

**Fix.** It skips those that it finds, gives 1, and names the rest.

**Cost.** While the job runs, a range that is wider than the shot gives 1 too.

**Test.** `skip-says-which-frames-it-has-not-reached`.
