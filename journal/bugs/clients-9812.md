# clients-9812: skips crowded out a job's other notices

Found by an independent test of the clients. **Mended.**

**How it showed.** After 16 skips the notice "run again as" was dropped, and `vp jobs` had `exact` false with no fault.

**Cause.** Each skip had a text of its own, and a job keeps 16.

**Fix.** Two different skips become one notice that names no frames. The notices by which programs decide (`vproc/lasting_notices.h`) are never the ones dropped.

**Cost.** After a second skip only `vp status` names the frames.

**Test.** `skips-do-not-crowd-out-a-jobs-other-notices`, `Notices.AnyNumberOfSkipsTakeOnePlace`, `Notices.NoCrowdDisplacesThoseByWhichTheRecordDecides`.
