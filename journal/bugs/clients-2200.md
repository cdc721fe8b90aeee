# clients-2200: a shot that was submitted again resumed the old scene's picture

Its frame was evicted while it loaded the new scene, and then got `VP_RESUME=1`.

**Found by** an independent test of the clients.

**Cause.** Folders of runs are each job's own, so nothing told of what an earlier job had left.

**Fix.** A run that first finds outputs leaves a mark of their stamps, and does not resume while they are the same.
To wait until each file has changed would cost every new render of `-o picture -o checkpoint` its checkpoints.

**Cost.** A walk of the outputs at each attempt. A checkpoint that `-o` does not name is not resumed while an old picture is there.

**Not mended.** A job with no `--retry` has nowhere to keep the mark.

**Test.** `resubmitted-shot-does-not-resume-the-old-scenes-picture`.
