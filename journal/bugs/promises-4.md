# promises-4: a job's TMPDIR was removed twice

If the node of a job that has ended dies, the job's TMPDIR is removed again, with whatever its owner has since put under that name.

The check of the promises met this once, and runs that were aimed at it did not. [Its journal](../promise-runs.md#on-the-last-fixes) has the record and the suspected cause.
It is not fixed, no fix has been tried, and no test stages it yet.
