# night-2105: a need with a wrong option is in no count

**Found by** reading, as what the mend of [core-2203](core-2203.md) leaves.

**Cause.** It never becomes a need.

**Fix.** It becomes one that only complains, and leaves a record with status 2. So does one that is refused for its stdin.

**Test.** `needs-with-a-wrong-option-count-as-failed`.
