# programs-171: a second move fills the gaps of a removed library with real zeros

A program had 200 MiB without rights beyond the end of a removed library. After one move that took no memory, and after a second it took 200 MiB.

**Found by** [an independent attack on the mends of programs-165 and programs-166](../readings/mends-of-mends.md).

Since the fix of [programs-165](programs-165.md), the first move leaves a hole for the gap in the memfd that stands for the library. The hole can be read, so the next move copies it, and writes its zeros into the new memfd. Before that fix the program did not move at all. No byte is wrong, and an ordinary library's gap is at most 2 MiB.

The move now notes which gaps are in such a memfd, and finds their holes with `mincore`, as it does for shared memory. It does not ask about a file on a disk, where `mincore` would hide pages that exist, nor on a machine that has swapped anything out.
It costs one call for each gap. Tests: `gap-of-a-removed-library-takes-no-memory-in-a-second-move`, and `closed-pages-of-a-removed-library-outlast-three-moves` for pages that have no rights but do have bytes.
