# programs-75: a poll does not see that the job's reader has gone

**Still open.** The documents gave this as a difference, but it is not what Linux does. The client learns that its stdout is closed only by writing to it. No fix was built. `program-hears-that-the-jobs-reader-has-gone` shows it.

A user sees: `vp run tail -f log | head -n 1` does not end until `tail` writes again.
