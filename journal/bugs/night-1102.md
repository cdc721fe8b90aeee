# night-1102: a script that never waits for its lost need gives 0

**Found by** reading, as what the mend of [night-1010](night-1010.md) leaves.

**Cause.** A need counts as lost unheard only if it had no parent left. This parent outlives it, and ends without collecting its status.

**Open.** No fix has been tried. It is shown by `script-that-never-waits-for-its-lost-need-does-not-give-0`.
