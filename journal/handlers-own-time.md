# A handler is charged only with its own time

**The problem.** The signal gate keeps later signals behind a running handler, and gives up after a second, since the handler may be waiting for one of them ([programs-1102](bugs/programs-1102.md)).
A check of the clients' record showed that a broken link was enough to use up that second ([core-9901](bugs/core-9901.md)). Two new cases gave `10 12 10` for `10 10 12` at their first run.

| Option | Result |
|---|---|
| A longer limit | Not built. A client may be away for a minute, and each handler that does wait for a signal would wait that long |
| Leave out the time in which the agent has the thread in hand | Not built. A thread is stepped while a signal waits, so nearly every look finds it in hand, and a handler that polls for the signal would never get it |
| Leave out all the time in a harmless call | Not built. A handler that writes to a full pipe, which another thread of its own reads, would hang, since that thread waits for the gate |
| Give masked signals to the kernel, and put them in order as it delivers them | Not built. The gate would have to take a signal back, and a move to carry that state |
| Leave out the time between two looks if the thread has not run, and is hindered | Chosen |

A thread is *held* if it is in a tracing stop, in an uninterruptible sleep, or waits for an answer from a stream's home. That time does not count.
A write that sleeps on a stream or a file may be behind a broken link or a slow reader, and the agent cannot tell which. It is excused for two minutes, which outlasts a client's absence.
A write to a pipe that is only the kernel's counts as it did.

Order is not worth a job that cannot be ended. So nothing is excused while SIGINT or a signal with no handler waits, nor after 10 s for TERM, HUP and QUIT.

**A handler that masks every waiting signal** has no limit now. [That was tried before](bugs/programs-3602.md), and hung handlers that look for the signal.
A call of `sigpending` or `sigtimedwait` after the second now ends the wait, and a program with a signalfd keeps the limit.
So does a handler that masks only its own signal: it keeps no other back, and one that had left by `longjmp` would have its program stepped for ever.

**A wrong guess.** The first case still failed after the change, and the count was suspected. A trace of the gate showed 1 ms counted in a wait of 3.7 s.
The cause was another: `dprintf` tries `lseek` on its pipe, and that failure ended the handler's turn ([core-9902](bugs/core-9902.md)).
