# programs-1303: a program that left an owed pipe unread was slowed

200,000 calls took 8 to 12 s, where they had taken 0.08 s.

**Found by** an independent test of the fix of [programs-1001](programs-1001.md).

**Cause.** Every call of a program that could read such a pipe was stepped until the owed bytes were read.

**Fix.** After 2,000 steps the program adds a filter, which traps reads and copies of the pipe's numbers, polls, splices and opens. A trapped call waits until the pipe has been filled.
A new number for the pipe, an `exec` or another owed pipe brings the steps back.

| Other option | Trouble (reasoned, not built) |
|---|---|
| Just stop stepping | The wrong answer comes back |
| Add the filter at once | Most readers take what is owed within a few hundred calls, and a filter is for good |
| Widen the kernel's pipe to 1 MiB | More than that may be owed, and 64 such pipes use up a user's quota |
| Owe nothing, as [programs-1101](programs-1101.md) needs | Every write of a far program would wait for a round trip |

**Tests.** `program-is-not-slowed-by-a-full-pipe-that-it-reads-later`. `ended-childs-output-is-in-its-pipe-after-many-other-calls` checks that the answers are still right.

**Cost.** Those calls stay trapped, in its descendants too, until it moves. A program with a seccomp filter of its own, or that shares its descriptors' table with another process, is still stepped throughout.
