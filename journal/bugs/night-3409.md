# night-3409: a bash script that makes good its lost frame gives 1

Found by an independent test of the mend of [night-2101](night-2101.md), which has caused it. **Open.**

A bash script that watches its frame with `jobs`, and renders it again after a loss, gives 1 though the picture is whole.

**Cause.** Only `wait` and `kill` count as having heard (`native/calls/unheard_losses.cc:60`), though `jobs` tells the status too.

**Why that mend stays.** This fails aloud, and the old bug gave 0 with no frame. We know of no trace that `jobs` leaves.

**Test.** `bash-script-that-renders-its-lost-frame-again-gives-0`.

**Counting `jobs` would bring night-2101 back.** A script that only limits its frames with `jobs -r | wc -l` has heard of no loss, and would give 0 without the frame.
