# night-1102: a script that never waited for its lost need gave 0

The script outlived the loss, and ended without collecting the status.

**Found by** reading, as what the mend of [night-1010](night-1010.md) leaves.

**Cause.** A need counted as lost unheard only if it had no parent left.

**Fix.** It also does if its parent exits with the status uncollected or before the verdict, or is an orphan that fails for it. See [the decision](../lost-work.md#who-has-heard).

**Not mended.** bash collects every child by itself, and so counts as having heard.

**Tests.** `script-that-never-waits-for-its-lost-need-does-not-give-0`, `loss-that-no-script-waits-for-fails-the-job`.
