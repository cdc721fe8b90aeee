# operator-4901: a deadline ends a script for a file that it has removed

A script that stays with an anchor is never tried again. `vp drain` goes on naming its removed file, and `--deadline 0` ends it though it could move.

**Found by** an independent test of the mend of [operator-3011](operator-3011.md), which brought it.

**Cause.** `Drain::list_residents` (`balance/drain.cc`) keeps the refusals of a process that it holds back, so `is_stuck` stays true.

**Fix.** A process that is held back forgets its refusals.

**Test.** `deadline-spares-a-script-whose-local-file-went-during-an-earlier-drain`.
