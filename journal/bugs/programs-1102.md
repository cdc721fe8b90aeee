# programs-1102: a repeated signal is overtaken if its handler takes over a second

**Open.** Found by reading, while [promises-1005](promises-1005.md) was mended.

The second USR1 is blocked by the first one's handler. After a second the gate lets USR2 pass it, as Linux would at once.
To wait for longer would hang a handler that is waiting for USR2, and a program that has left its handler by `longjmp` with USR1 still blocked. The gate cannot tell those from a slow handler.
The case is `repeated-signal-is-not-overtaken-in-a-slow-handler`.

No rule can serve both. A handler that runs `while (!flag) usleep(1000)` makes the same calls as one that sleeps 2,000 times and returns, until the second returns. To wait only for a single timed sleep would delay a handler whose `sleep(100)` is meant to be cut short by USR2.
To deliver the second USR1 inside the first would break the handler's mask.

**Mended** where the handler's own mask keeps out every signal that is waiting, as with `sigfillset`. Such a handler cannot be waiting for theirs, so the gate waits without limit:
`repeated-signal-is-not-overtaken-by-one-that-its-slow-handler-masks`. The cost is that `sigpending` inside it does not show them.
