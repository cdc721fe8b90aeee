# core-72: `setpgid` on a child that was lost with its node gave "no such process"

It was refused because nobody knows whether that child had executed a program. But the child is there until it is waited for.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

It is now treated as any other zombie, by what its parent last heard. The scenario is `regroup-lost-child`. It has no cost.

The simulator's model then failed a right answer, once in tens of thousands of schedules (seed 1000417440540125 at the time). A child had seen its parent's `setpgid` take effect, and was lost before the parent heard.
Its zombie is in the old group until that call is repeated. The model allowed that only while the call was unanswered, which used to be for ever, and so rejected a listing that overlapped the answer.
It now asks whether the call was under way at any time during the listing, the kill or the other `setpgid`.
