# operator-3100: in `local_places`, a job uses another user's file in place of its own

A user has `/ssd/tool` on the machine where she submits. Another user puts his own at that path on other machines. Her frames there run it, load it, read it or write into it, with status 0.
It takes a local place in which others can make that name, such as one of mode 1777.

**Found by** porting the 15 cases that were retired with each machine's own `/tmp`. Five pass.

**Cause.** Local places are not compared between machines (`likeness::is_compared`), and only what a job has made itself ties it.

**Fix.** [A local place is always the submitting machine's](../local-places.md). No other machine's is ever opened.

**Test.** `another-users-file-is-never-run-by-a-frame-that-cannot-move`, `another-users-file-is-never-run-by-a-placed-dash-script`, `another-users-file-is-never-run-by-a-tied-script`, `another-users-file-is-never-run-by-a-placed-script`, `another-users-file-is-never-run-however-a-program-is-started`, `another-users-file-is-never-run-though-it-comes-and-goes`, `another-users-loader-is-never-run-by-a-frame-that-cannot-move`, `frame-never-writes-into-another-users-file-that-comes-and-goes`, `another-users-library-is-never-preloaded-by-a-placement`, `program-that-was-at-home-reads-no-planted-file-after-a-move`.
