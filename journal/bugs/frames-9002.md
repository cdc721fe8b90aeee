# frames-9002: a retry that wrote nothing passed off half a picture

With Blender's Overwrite off, a machine failed, the retry skipped the empty placeholder, and the job gave 0. So it was after an eviction or a requeue.

**Found by** an independent test of frames and retries.

**Cause.** Outputs were stamped only before a need's first attempt, so a failed attempt's change counted as the next one's work.

**Fix.** Each run is judged by its own changes, and an unfinished run's file is set aside first: [one verdict](../whole-pictures.md).

**Cost.** A chunk is rendered again whole. A retry that relied on its failed attempt's output now fails.

**Tests.** `retry-that-writes-nothing-does-not-pass-off-half-a-picture`, `requeued-frame-that-writes-nothing-does-not-pass-off-its-half-picture`, `renderer-that-skips-files-ends-with-whole-pictures`, `half-picture-in-a-folder-is-not-passed-over`.
