# fixes-10107: a retry fails for an output that its first run had brought up to date

`need --retry 3 --on fail -o a -o b make` finds both targets out of date. Its first run makes `a` and fails. Each retry leaves `a`, and so fails.

**Found by** an independent test of the fixes.

**Cause.** A file that was there, and is no shorter now, is not set aside, and yet the next run must change it.

**Open.** The failure now says to remove the file. To count the failed run's file could pass off half a picture, and to set it aside would begin a log or a database anew. Give each target a need of its own.

**Test.** `retried-make-may-leave-what-it-has-brought-up-to-date`.
