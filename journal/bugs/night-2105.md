# night-2105: a need with a wrong option is in no count

**Found by** reading, as what the mend of [core-2203](core-2203.md) leaves.

**Cause.** It never becomes a need.

**Open.** No fix has been tried. It is shown by `needs-with-a-wrong-option-count-as-failed`.
