# promises-6: a job's status changed after it was told

If a client's link comes back just as its job ends, `vp run` can give 0 while `vp jobs` then says 1, and that output was lost.

The check of the promises met this once, and runs that were aimed at it did not. [Its journal](../promise-runs.md#on-the-last-fixes) has the record and the suspected cause.
It is not fixed, no fix has been tried, and no test stages it yet.
