# clients-2701: a shot with a log among its outputs resumes the old scene's picture

Found by an independent test of the mend of [clients-2200](clients-2200.md).

**Cause.** The mark of what a run first found is one digest of all its outputs, so the new log clears it.

**Fix.** Each file's stamp is kept, and nothing is resumed while one of those is left. See [the decision](../receipts.md#whose-checkpoint-it-is).

**Cost.** `-o picture -o checkpoint` beside an old picture loses its checkpoints. A notice says what to do.

**Test.** `resubmitted-shot-with-a-log-among-its-outputs-resumes-no-old-picture`.
