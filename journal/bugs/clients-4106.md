# clients-4106: a subshell that does not give 0 hides its lost need

Found by an independent test of the clients. **Open.**

A job gives 0 without a need that nobody waited for, if the subshell or inner script that started it ends with another status, as after a false last test in a `while read` loop.

**Cause.** An unheard loss is told only at an exit with 0. With any other status it goes to the parent as if it had been heard of, and a parent that gives 0 drops it. bash does the same.

**Test.** `loop-whose-last-test-is-false-does-not-hide-its-lost-need`.

**Tried, and not kept.** [To tell of an unheard loss at any status](../paths/fail-for-an-unheard-loss-at-any-status.patch). The case passes, but `script-that-runs-a-failed-inner-script-again-gives-0` then gives 1: there the status is how the caller hears of the missing picture.
The two differ only in whether the caller acts on that status, and [a rule on that was undone](night-1304.md) elsewhere.
