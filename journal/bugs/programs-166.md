# programs-166: a program under `ulimit -f` did not move once its library had been replaced

Since the fix of [programs-72](programs-72.md), the copy writes a removed library into a memfd, and has a descriptor for each meanwhile. It did that under the program's own limits, so the move was refused with "File too large" or "Too many open files". Such programs had moved before.

**Found by** [an independent attack on the mends that followed c1bb838](../readings/mends-of-mends.md).

Now a copy that has nameless files is given those two limits only once it has filled them, which is still before any of the program's code runs. The test is `program-with-a-file-size-limit-moves-after-an-upgrade`, which also compares every limit before and after. There is no cost.
