# programs-13: timers and timeouts that hung

A socket's timeout began again at each interruption of ours, so it never expired under an ignored timer. The first interruption now fixes a deadline, and the call is made again under the agent's eye. Calls on sockets are not trapped, so the time before the first interruption is not known: the timeout may last up to twice as long, and is never short.

**Found by** an independent review of version 0.2.0 (f0d7619).

A fast ignored timer was slowed only if its first expiry was short too. Now its interval alone decides, and its first expiry is kept.

A handled timer of 25 µs left the program no time between the stops of one tick and the next. If more than a quarter of the ticks find the next one due as their handler returns, the real interval is doubled, up to 1 ms. The program still reads its own interval. It gets fewer ticks, and the overruns of a POSIX timer count only those.

Tests: `socket-timeout-expires-under-an-ignored-timer`, `socket-timeout-expires-while-another-thread-takes-signals`, `fast-ignored-timer-that-begins-late-costs-nothing`, `fast-timer-with-a-handler-lets-the-program-run`.
