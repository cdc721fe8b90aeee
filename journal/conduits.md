# Busy streams between nodes, with no trap

**The problem.** A real program's pipe to another node was 19 to 66 times as slow as Linux's, and its output to the client 81 to 92 times ([the step before](native-bulk.md)). Each call was trapped, and each on a pipe also waited
for a round trip. Shells had since learnt to [write behind to pipes](write-behind.md), so what was missing was a way for a real program's bytes to reach that mechanism, and to come back from it, with no trap.

## How a program gets past the filter

| Option | Trouble | |
|---|---|---|
| Give the program a real pipe from its start | Every renderer's line a second would lose the stronger promise, and a reader would be read ahead of for good | Reasoned only |
| A ring in the program's memory | The agent must empty it before each message, through memory that may stall | Reasoned only |
| **Enlarge the proxy** | The agent must be able to take it back | Built |

The shortcut in glibc's `read` and `write` already knows a proxy by its holding one page. So one `F_SETPIPE_SZ` turns a proxy into a *conduit* for every program that has a shortcut, and another turns it back. A call that has
looked already may still be inside the kernel. So closing interrupts those programs, and the proxy sways no `poll` until each of them that holds it has stopped once.

**Order.** The agent's channel calls a *prelude* before every message, and that sweeps the conduit. No message can forget to. Between two conduits nothing tells which was written first. The cure for that needs the homes to hold
bytes back for one another, so there is one conduit for output in each agent, and its other busy streams are trapped and written behind.

**A stalled page.** A writer that waits for a page holds its pipe's lock, and a sweep would then stop the agent. The shortcut therefore brings the buffer in with `madvise` before it uses a large pipe. That costs two more calls
for each write. A page that is evicted again in between can still hold the agent up. None of this has a test.

## How input comes

| Option | Trouble | |
|---|---|---|
| Move the pipe's home to the reader, and make the proxy the pipe | Not while a real writer at the old home has the kernel's own end, which is the usual case after a move | Reasoned only |
| The shells' loans, made larger | They end after 10 ms, and the next is asked for only then. A block of 1 MiB would take a round trip with nothing else under way | Reasoned only |
| **Take the bytes ahead, four blocks at a time, and give back what is left** | Only while one node holds the read end | Built |

The home keeps no copy. It already gives up a stream whose sole borrower has died, so a copy would have saved nothing. What is left is exact, since one `read` takes it from under a running reader.

A home used to assume for ever that a real program held both ends of a pipe that one had made. It now asks the agent, at most four times a second and only for a busy pipe. If none holds either, the pipe leaves the kernel and follows its reader.

## Results

`bench/native/compare.py --nodes 4 --only bulk --rounds 3`, once, on an otherwise idle virtual machine of 32 cores, at c23a40f. Each passes 1 GiB. The figures for "before" are from a busy machine.

| | Linux, s | Hosted, s | Ratio | Before | Aim |
|---|---|---|---|---|---|
| A pipeline under bash | 0.73 | 1.25 | **1.7** | 1.1 to 2.1 | 1.5 |
| The same with stdin on a terminal | 0.69 | 1.12 | 1.6 | 2.2 to 2.6 | 4 |
| Between two nodes over TLS | 0.66 | 3.79 | **5.8** | 19 to 66 | 4 |
| To the client, whose stdout is `/dev/null` | 0.16 | 3.37 | **21** | 81 to 92 | 10 |

Three of the four aims are missed. On a shared machine at a load of 16, 512 MiB took 0.7 to 1.4 s between nodes and 0.9 s to the client, so the idle machine was the slower. We suppose that waking idle processors explains it, but did not measure that.
Between two virtual machines, whose plain TCP copy ran at 200 MiB/s, 1 GiB took 5.9 s through a pipe, and 7.4 s to a client on another machine.

In a profile of a pipe over TLS each daemon used 1.6 to 1.8 s for a GiB: about 40% in the kernel, 23% in the cipher and 20% in `memmove`. A few of each byte's copies were then taken out, and the effect of that alone was not measured.
The writer itself spent over a quarter of its time waking the agent, whose event loop watched the proxy. A conduit is now looked at by a timer only.

## What went wrong

- **A deadlock.** A home put off every request while it was fetching from its kernel pipe. The fetch's answer waited for the node's backlog, and that backlog began with a write to the same pipe. It showed as a hang in the test of
  bash's pipeline under moves. That explanation is reasoned from the stuck processes, and the hang has not been seen since a home takes backlogs at any time.
- **Short writes.** Closing a conduit interrupts threads. One that had already stopped, unknown to the agent, kept the interruption for its next call, and a long write then returned short. The test of a pipeline at full speed failed in each of 8 runs.
  Until then every interruption of a waiting call had been followed by a stop that hid it. Such a write now asks for that stop itself, and the test passed 32 times of 32.
- **A lost wake-up that no test saw.** A home woke no reader while a loan was out, so a conduit that ran dry waited 20 ms to be closed. Every answer was right, at a tenth of the speed. We first blamed the load, and then the pipe's being in a third node's kernel.

## With a silent client

Each real program used to have the debt of all its job's programs on the node, so one busy writer held up every exit there. Now a writer's debt is shared only if it holds a kernel pipe, since that is the one unseen channel whose
order is promised. A writer inside a pipeline, such as `tee`, still holds up its neighbours' normal exits. SIGKILL is sent without waiting, whoever sends it.

A read from a kernel pipe cannot be put back under a real reader, and used to be answered before the output that caused it was safe. It now waits, and its home says that the caller may be killed meanwhile. That case has no test.
A write that a pipe takes never waits: the pipe might have been larger, so it tells its writer nothing.

## Not done

The client's input and files on other nodes still cost a trap for each read. So does every call of a program that has threads, or that uses `readv` or `writev`, though its writes do not wait.
