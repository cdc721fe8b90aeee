# clients-9815: vp status left out frames that need --each never queued

Found by an independent test of the frames. **Mended.**

**How it showed.** A frame's folder could not be made. `need` said that 3 of 5 had failed, and `vp status` gave 0 with 2 frames, both done.

**Cause.** The history hears only of needs that are queued.

**Fix.** The job gets a notice, and by that `vp status` says that its list is short and gives 1. The counts still lack those frames.

**Cost.** None.

**Test.** `status-counts-the-frames-whose-folder-could-not-be-made`.
