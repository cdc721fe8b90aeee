# programs-1001: a parent that drained its ended child's pipe lost the end

A parent waited for a far child, and then read until the pipe was empty, as Java always does. The child's last bytes were still in the daemon, since the kernel's pipe had had no room for them.

**Found by** an independent test of real programs.

| Option | Trouble | |
|---|---|---|
| The child's exit waits until its bytes are in the kernel | Nothing tells which holder of a pump wrote. `timeout 1 yes`, with a parent that waits before it reads, would hang | Reasoned only |
| Acknowledge bytes only once they are in the kernel | A job has one backlog on a node, so one full pipe would hold up its neighbours' output, for which the reader may be waiting | Reasoned only |
| Enlarge the kernel's pipe | A user's pipe has at most 1 MiB, under a quota, and more may be on its way | Reasoned only |
| **Keep the reader from finding the pipe empty** | See below | Built |

When a real program starts, or gets a status or a signal, the bytes that wait for its job's pipes on that node become owed. Their readers then stop after each call until the pipe has been filled again.
A shell or a far reader is held up in the same way, and its `FIONREAD` counts those bytes.

The cases are `ended-childs-output-is-all-in-its-pipe` and the seeded `far-pipes-give-what-the-kernels-do`.

**Cost.** Those readers are stepped until they have read what was owed. That is slow: see [programs-1303](programs-1303.md). The daemon has a new message for the agent, `OwePipe`.

The pipe still held more than Linux's would: see [programs-1101](programs-1101.md).
