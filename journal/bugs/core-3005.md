# core-3005: one pkill reaches a retried need twice

Found by an independent test of the core.

One `pkill -f` reaches the command of a `need --retry` twice.

**Cause.** `/proc` shows the `need` that stays behind with the words of its command, so both match, and `Retrier::pass_on` (`shell/retrier.cc:247`) adds its copy.

**Fix.** It is listed as `need --retry`, with no further words. Its attempt has them.

**Test.** `pkill-reaches-a-retried-need-once`.
