# keeper-9321: a kept shell loop takes a withheld stdin for an empty one

**Open,** and silent. **Found by** an independent test of kept frames.

`vp run need --keep -o 1.exr sh -c 'while read ...' <list` reads no line, and gives 0. The read fails, as the manual says, but `read` takes an error for an end. A frame that is not kept is ended with 1.

**Cause.** Nothing sees a kept frame's reads.

| Way | Why not |
|---|---|
| A socket with a pending error, which the first read takes, so that process 1 can tell | It polls as readable. ffmpeg's look for a key would then end the frame, in every `while read; do need ...; done <list` |
| A trap on `read(0)` | A key look and dash's `read` both ask for one byte. Agents tell them apart by the `poll` before, which no filter can pick out by its descriptor. On a single machine nothing traces the frame |
| A stdin that is never readable, with that trap | A program that waits for it in `poll` would hang |

None was built. The second, with every `poll` and `select` trapped only while stdin is withheld, is the one to try.

**Test.** `kept-loop-does-not-take-a-withheld-stdin-for-empty`.
