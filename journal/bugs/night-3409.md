# night-3409: a bash script that makes good its lost frame gives 1

Found by an independent test of the mend of [night-2101](night-2101.md), which has caused it.

A bash script that watches its frame with `jobs`, and renders it again after a loss, gives 1 though the picture is whole.

**Cause.** Only `wait` and `kill` counted as having heard, though `jobs` tells the status too.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job, and a script that deals with losses says so by `vp run --allow-loss`. The case has that option.

**Test.** `bash-script-that-renders-its-lost-frame-again-gives-0`.
