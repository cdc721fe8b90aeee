# programs-171: a second move fills the gaps of a removed library with real zeros

A program had 200 MiB without rights beyond the end of a removed library. After one move that took no memory, and after a second it took 200 MiB.

**Found by** [an independent attack on the mends of programs-165 and programs-166](../readings/mends-of-mends.md).

Since the fix of [programs-165](programs-165.md), the first move leaves a hole for the gap in the memfd that stands for the library. The hole can be read, so the next move copies it, and writes its zeros into the new memfd. Before that fix the program did not move at all. No byte is wrong, and an ordinary library's gap is at most 2 MiB.

**Still open.** `mincore` would find the holes, as it does for shared memory, but only in a memfd. The record of a library does not say whether it is one yet, and of a file on a disk `mincore` would hide pages that exist. That was not built. The case is `gap-of-a-removed-library-takes-no-memory-in-a-second-move`.

A user sees: A program that moves twice after one of its libraries was removed then holds real memory for the unused gaps in that library's mapping, usually 2 MiB at most for each.
