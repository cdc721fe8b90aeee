# core-1003: a stopped `sleep` that was moved slept its time again

**Found by** an independent test of the core.

A managed `sleep` set its timer when it was first run, and one that arrives stopped is not run. It now sets it when it gets its process.
The case is `stopped-sleep-counts-on-after-a-move`. The fix costs nothing.
