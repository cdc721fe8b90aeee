# night-2102: Python's look for a key is ended under `need -o` in a loop over a list

**Found by** reading, as what the mend of [clients-2208](clients-2208.md) leaves.

**Cause.** Python repeats an interrupted read by itself.

**Open.** No fix has been tried. It is shown by `python-frame-that-looks-for-a-key-runs-in-a-loop-over-a-list`.
