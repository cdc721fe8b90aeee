# programs-1102: a repeated signal is overtaken if its handler runs or sleeps for over a second

**Open,** in one form: the handler takes that second by its own choice, and does not mask the later signal. Found by reading, while [promises-1005](promises-1005.md) was mended.

The second USR1 is blocked by the first one's handler. After a second the gate lets USR2 pass it, as Linux would at once.
To wait for longer would hang a handler that is waiting for USR2, and a program that has left its handler by `longjmp` with USR1 still blocked. The gate cannot tell those from a slow handler.
The case is `repeated-signal-is-not-overtaken-in-a-slow-handler`.

No rule can serve both. A handler that runs `while (!flag) usleep(1000)` makes the same calls as one that sleeps 2,000 times and returns, until the second returns. To wait only for a single timed sleep would delay a handler whose `sleep(100)` is meant to be cut short by USR2.
To deliver the second USR1 inside the first would break the handler's mask. To wait without limit if USR2 is in USR1's `sa_mask` was tried, and hung handlers that look for it by `sigpending` or a signalfd ([programs-3602](programs-3602.md)). That form's case is `repeated-signal-is-not-overtaken-by-one-that-its-slow-handler-masks`.

**An independent reading of the argument.** It holds if the later signal is unblocked: to keep the brief's order there would hang programs that work on Linux, and the contract promises order only while a signal is unblocked. It does not hold if the handler masks both, since the handler can then learn of the later one only by a call.

**Mended forms.** If the handler masks both, they now wait until it returns, unblocks one, or looks for them by `sigpending` or `sigtimedwait` after its second. A program with a signalfd keeps the old limit.
A handler that a broken link holds up is [core-9901](core-9901.md). [The decision](../handlers-own-time.md) has both.
