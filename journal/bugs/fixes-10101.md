# fixes-10101: a resume hid a picture that another job had finished

A frame failed before it had written anything. Another job rendered it, and `vp resume` of the first then set the good picture aside.

**Found by** an independent test of the fixes.

**Cause.** A run's mark said what it had found, and not what it had left.

**Fix.** A run that fails notes when its file last changed, and a later attempt of the job leaves a file that has changed since. That is not known of a run that was killed or lost, so there the other picture is still hidden until the frame is done.

**Tests.** `picture-that-another-job-has-finished-outlasts-a-resume`.
