# programs-1101: one read did not take all that an ended child had left

Found by reading, while [programs-1001](programs-1001.md) was mended. A far child could end with a few MiB unread, of which one `read` or `FIONREAD` saw only the kernel's 64 KiB.

**Cause.** A home gave up to 1 MiB of credit whatever the kernel's pipe held, and a pump takes bytes beyond its credit. A reader that was not at the home got 64 KiB a call.

| Option | Trouble | |
|---|---|---|
| No credit for a pipe with a real reader | A round trip for each write | Reasoned only |
| Enlarge the pipe when bytes become owed | That can be refused when the bytes have been accepted already | Reasoned only |
| Enlarge it to 1 MiB first, and keep 256 KiB of that for pumps | A read of 64 KiB then ends inside a record: `records-stay-whole-wherever-their-writer-runs` saw 122 torn. [streams-15](streams-15.md) had found that before, and we had not read it | Built, and taken out |
| A ledger of each writing node's share | A write that waits for its answer can take promised room, and to refuse it could hang a writer that Linux would not block | Reasoned only |
| A pump that is never ahead | Writers refill it between any two of the agent's calls, so even plugging it takes up to three times its capacity. It would have to copy pages with `tee`, and drop them only on credit | Reasoned only |
| Let writes run ahead, and hold back the writer's exit until its bytes are in the kernel | Nothing tells which holder of a pump wrote, or which thread. `sh -c 'yes & exit'`, and a writer that ends by a handler, would hang where Linux does not | Reasoned only |
| Go on with the reader's call while bytes are owed | It mends a read into a large buffer, but not the usual one of 64 KiB | Reasoned only |
| Exact credit for every real reader | Every far pipeline is slow: see below | [Built](../paths/credit-within-the-kernels-room.patch), and not taken |
| **Exact credit for a real reader that has children** | Only such a reader can collect a writer's status | Built |

Exact credit is the room that the kernel's pipe is sure to have, which is under half its capacity, since pages may be left half empty. Only a node that alone holds the write end gets any.
A pump on it holds one page, so that its overdraft of at most eight fits in the other half. At first none opened, and a parent that captured 20,000 lines of a far child's took 15 s where it had taken 0.2.
Writes of a page or more are trapped, since such a pump made them twice as slow. While several nodes hold the write end, each write waits for its answer, as was so already if a real shell held it.

**Cost.** Seconds for a far writer into `wc -c`, twice each, on three crowded cores whose speed drifted by half between the columns.

| | Before | Exact for every reader | Exact only for parents |
|---|--:|--:|--:|
| 20,000 lines from bash | 0.17, 0.17 | 3.2, 8.9 | 0.29, 0.27 |
| 32 MiB in writes of 8 KiB | 0.25, 0.22 | 4.5, 2.8 | 0.59, 0.40 |
| of 64 KiB | 0.27, 0.26 | 1.1, 2.0 | 0.53, 0.44 |
| of 1 MiB | 0.33, 0.31 | 0.8, 0.4 | 0.53, 0.48 |

What a parent pays, for a far child's output into Python, on the same cores:

| | Before | Exact, with no pump | As built |
|---|--:|--:|--:|
| 5,000 lines from bash | 0.06, 0.05 | 0.88, 1.01 | 0.06, 0.06 |
| 8 MiB in writes of 8 KiB | 0.13, 0.11 | 0.71, 0.70 | 0.61, 0.60 |
| of 64 KiB | 0.10, 0.09 | 0.15, 0.16 | 0.16, 0.15 |
| 7 MB from `seq` | 0.08, 0.09 | 0.45, 0.47 | 0.45, 0.75 |

The credit is so small that most writes of a few KiB wait for their answer.

`far-pipes-give-what-the-kernels-do` had failed once with the first patch, with most of its lines missing. It passed three times of three with that patch, side by side, so the cause is not known. Its parent keeps the write end, so its writers get no credit with or without the patch.

**What remains** is in [the manual](../../docs/native.md#what-is-different). For a reader with a proxy, the pipe is like an enlarged one: `FIONREAD` counts all, and a read goes on while there are bytes and its buffer has room.
For a real reader with no children, it may take several reads to empty. That matters if it learns in another way that its writer has finished, as by a signal, a file or `tail --pid`. Exact credit for all would mend it, at the cost above.

The case is `one-read-takes-all-that-an-ended-child-left`.
