# promises-7: a worker missed Ctrl-C

A real program that was started with `&`, and sets its handler for SIGINT just as Ctrl-C comes, can miss it and be killed after the grace.

The check of the promises met this once, and runs that were aimed at it did not. [Its journal](../promise-runs.md#on-the-last-fixes) has the record and the suspected cause.
It is not fixed, no fix has been tried, and no test stages it yet.
