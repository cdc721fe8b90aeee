# night-1311: a watchdog's `sleep` failed a finished shot at its timeout

The wrapper had killed its watchdog, whose `sleep` stayed.

**Found by** an independent test of the mends to retries.

**Cause.** Since [night-1004](night-1004.md), whatever outlived a need's command counted as a renderer behind a launcher.

**Fix.** When a process of a need is killed by its own parent, its descendants are *abandoned*: the need has given them up. Their end fails no job. Knowing `sleep` by its name would have been a guess.

**Test.** `finished-shot-succeeds-though-a-frames-leftover-times-out`.
