# Moving event loops, timers and files that have no name

**The problem.** Node.js, Python's asyncio, a JVM and `timeout` could be neither drained nor balanced. Each was refused for one of a few things: epoll and eventfd descriptors,
a socket pair, a POSIX timer. Any program with a temporary file that it had deleted was tied to its machine.

**The rule** is the one that pipes already had: what no other process has goes along, and is read without being changed, so that a move can still be given up.
What is shared is refused, with the reason. Moving a whole family in one commit was considered and not built.

## Who makes each thing again

| Thing | Made by | Why |
|---|---|---|
| eventfd, signalfd, timerfd, socket pairs | The destination's agent, which passes them in like pipes | No injected call is needed. The one trace is `SO_PEERCRED`, which would name the agent, and is translated |
| epoll targets | The copy, by injected calls | A target is known by its number in the process that added it, and a signalfd wakes only the process that added it |
| POSIX timers | The copy | They belong to a process. `PR_TIMER_CREATE_RESTORE_IDS` keeps their IDs; an older kernel is made to count up to each |

No call makes a one-shot target that has fired. Added with no events, it would fire again at a hang-up, and a program may by then have freed what its data points to. So it is added first,
waiting for anything, and one `epoll_wait` spends it. If it is ready for nothing, the move is refused. The same trick would swallow edges that had been collected,
but it could also swallow one that had not, on a stream that becomes a proxy. An extra edge costs a program one `EAGAIN`, and a lost one hangs it, so edges come once more.

## Timers are not stopped

Interval timers are disarmed while the pending signals are read. That does not do for POSIX timers: from Linux 6.13 on, setting one discards its pending signal, which would change the original.
So the timers are read first and the signals second. A timer that fell due in between is in both, and its signal is dropped, since the copy's timer will send it at once.
A periodic timer with a pending signal is set back one period for the same reason. Were its signal queued by hand, the timer would queue a second where Linux counts an overrun.

Deadlines are kept on the process's own monotonic clock, which a move carries on. Time left would have made every timer late by the length of each freeze.

**A timerfd has a blind moment.** Between its deadline and the interrupt that counts the expiry, both `timerfd_gettime` and `/proc` show no time left and no ticks, exactly as for a timer that is disarmed.
A one-shot that was copied then would never fire. (A POSIX timer shows 1 ns in that moment.) Nothing without privilege tells the two apart, so a timerfd that seems disarmed is read again 2 ms later.
An interrupt that is later than that, on a virtual machine whose processor has been taken away, could still lose the expiry.
This is reasoned from how the kernel keeps a timerfd, and no test forces it: without the second reading, 800 moves of `tests/native/programs/timers.c` lost nothing.

**A periodic timerfd ticked once too often,** in 2 of about 45 runs of 100 moves. The first guess was a timer that had been seen twice in the blind moment, and taken to be due at once. Mending that left 1 failure in 126 runs.
The second was that `/proc` reads the time left under the timer's lock and the count after it, so that its own two figures can disagree. A reading now counts only if it was over, by the clock, before the timer was due, and 224 runs passed.

## Contents travel as memory

An image may hold 16 MiB, and a memfd may hold gigabytes. The options were:

| | |
|---|---|
| Put the contents in the image, up to a limit | Simple, but a limit of a few MiB would refuse most real temporary files |
| A second kind of chunk, which names a file | A copy that takes its memory ahead has no descriptors until all chunks have come, so it would have no file to write them to |
| Map each file into the original, and send that | A move that is given up would have to inject calls to unmap it |
| **A mapping that exists only in the image** | Chosen. The source reads that range from the files. The chunks, their flow control and the receiver are unchanged, and the copy writes the range into its new files by its own calls |

Its cost is that the destination needs memory for a deleted file on disk until it has been written, and that nothing of it is copied ahead.

Anonymous shared memory can be read only through the process, since `map_files` needs a privilege that agents lack, and reading a page that does not exist makes it.
An injected `mincore` says which exist, even those that only a child has touched. It omits swapped pages, so where any swap is in use all are read.

**A trap:** glibc makes a named semaphore under a temporary name, links it and deletes the first. Its mapping therefore reads "(deleted)" while anybody can still open it.
A mapping gives no count of links, so its folder is searched for the inode.

## A glance at /proc

A JVM looks at its cgroup's files again and again, each time for some microseconds. Those cannot be opened again elsewhere, so a move that fell in such a moment would be refused, for no reason that a user could act on.
This was reasoned: 200 moves of a JVM had not met it. The freeze now lets such a process run for a few milliseconds, and looks again, up to eight times.
