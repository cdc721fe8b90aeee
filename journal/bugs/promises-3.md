# promises-3: a coordinator's machine that receives no UDP can hold up the farm

If a coordinator's machine with several nodes receives no UDP, `vp ps` and an interrupted `vp run` can wait until that is mended.

The check of the promises met this once, and runs that were aimed at it did not. [Its journal](../promise-runs.md#on-the-last-fixes) has the record and the suspected cause.
It is not fixed, no fix has been tried, and no test stages it yet.
