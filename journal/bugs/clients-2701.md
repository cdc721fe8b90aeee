# clients-2701: a shot with a log among its outputs resumes the old scene's picture

Found by an independent test of the mend of [clients-2200](clients-2200.md). **Open.**

**Cause.** The mark of what a run first found is one digest of all its outputs, so the new log clears it.

**To try.** Keep each file's stamp, and resume only when none of those is left. That costs checkpoints, as in [night-2701](night-2701.md).

**Test.** `resubmitted-shot-with-a-log-among-its-outputs-resumes-no-old-picture`.
