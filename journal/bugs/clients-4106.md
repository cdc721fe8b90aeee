# clients-4106: a subshell that does not give 0 hides its lost need

Found by an independent test of the clients.

A job gives 0 without a need that nobody waited for, if the subshell or inner script that started it ends with another status, as after a false last test in a `while read` loop.

**Cause.** An unheard loss was told only at an exit with 0. With any other status it went to the parent as if it had been heard of. [To tell of it at any status](../paths/fail-for-an-unheard-loss-at-any-status.patch) failed scripts that act on that status.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job.

**Test.** `loop-whose-last-test-is-false-does-not-hide-its-lost-need`.
