# core-72: `setpgid` on a child that was lost with its node gave "no such process"

It was refused because nobody knows whether that child had executed a program. But the child is there until it is waited for.

It is now treated as any other zombie, by what its parent last heard. The scenario is `regroup-lost-child`. It has no cost.
