# promises-5: `vp attach` was turned away

A `vp attach` that meets the old client's reconnection can be refused; the next one works.

The check of the promises met this once, and runs that were aimed at it did not. [Its journal](../promise-runs.md#on-the-last-fixes) has the record and the suspected cause.
It is not fixed, no fix has been tried, and no test stages it yet.
