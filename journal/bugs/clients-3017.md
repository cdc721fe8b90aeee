# clients-3017: a shot can count more frames done than it has

Found by an independent test of the clients. **Open.**

If a job's origin restarts and a coordinator then stalls until its verdict, a shot of 48 frames can show 60 done, with `exact` false. `vp frames` then says that attempts are missing from a whole history.

**Cause.** Not proved. The excess is about one node's share. `Summary::apply_to` adds the living shares to the record's departed ones without asking whether a node is in both, and a total never falls.

**Test.** `job-counts-no-more-frames-done-than-it-has`.
