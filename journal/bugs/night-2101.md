# night-2101: a bash script that never waits for its lost need gives 0

**Found by** reading, as what the mend of [night-1102](night-1102.md) leaves.

**Cause.** bash collects every child by itself.

**Open.** No fix has been tried. It is shown by `bash-script-that-never-waits-for-its-lost-need-does-not-give-0`.
