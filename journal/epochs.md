# Exact shared files on NFS: epochs

## The problem

With default mount options, [frames read the old scene](real-nfs.md), a parent found 2 frames of 6 after `wait`, and a second pass overwrote kept frames, all with status 0.
vproc flushed the writer, and nothing refreshed the reader. Our imitations of NFS cached no names, so no test saw it.

## Designs

These were measured before any was built, on Linux 6.1 under emulation, with real NFS clients and without vproc. A *probe* looks, has another machine change something, and looks again:
16 kinds, three times on each of NFS 3 and 4.2. Requests are for NFS 3 / 4.2 with warm caches: 200 Python modules on ten paths, 500 textures, and a parent that waits for 200 frames.

| Design | Wrong probes | Imports | Textures | Parent |
|---|--:|--:|--:|--:|
| Default options | 90 of 96 | 270 / 10 | 500 / 2 | 202 |
| `actimeo=0` | 0 | 25,260 / 24,128 | 11,500 / 6,000 | 5,211 |
| `lookupcache=none` | 18 | 11,676 (cold) | 3,000 | 2,606 |
| `acdirmin=0,acdirmax=0` | 30 | 24,260 (cold) | 6,500 / 6,000 | 5,011 |
| Drop the mount's caches at each piece of news | 42 | 436 / 637 | 506 / 1,007 | 1,802 / 2,002 |
| `actimeo=1`, and delay all news by a second | 0 | 462 / 262 | 512 / 6 | 413 or more |
| **Epochs**, imitated by `LD_PRELOAD` | **0** | 436 / 236 | 506 / 6 | 2,003 |

Also rejected, each after two trials on each version:
- **Trusting read-only mounts.** They gave the old scene. Only a declaration can exempt a path.
- **Remounting** with other options gives `EINVAL`.
- **A private exact mount** disagrees with the artist's shell, in both directions.
- **Dropping caches** skips entries that any process has in use, flushes other people's writes, and blocks on a stalled server.
- **A fresh mount for each frame** shares the stale cache. With `nosharecache` it reads everything again, and cannot help a parent that waits.

We chose epochs: they alone were exact, cheap and prompt, and they need no root.

## Choices inside that

The alternatives here were weighed by reasoning, and not built.

**When an epoch begins.** One for each process, begun only by news from another machine, would cost least. But each kind of news would need its own hook, and a missed one is a wrong frame.
So an agent has one epoch, which begins with every message from its daemon, and with every lock. The price is that each of `vsh`'s calls is a message, and so refreshes its whole path from the working directory.

**Open files.** Reads and writes are not trapped, so open files are swept at the news itself. A gate on the agent's whole channel could miss nothing, but one stalled file would stop the job's other processes, and Ctrl-C.
Refreshing whenever a thread goes on in a new epoch would cost a renderer a request for each open texture at each line that it logs. So the gates are at the calls and signals that carry news.
News also passes through real pipes, unseen. Programs that have shared one are therefore swept together, and only those: with one set for the whole job, a stalled texture would hold up every pipeline.

**A lock that is given up by `close`.** Trapping every close would double the cost of opening a file. A program gets that trap only once it has locked a shared file.

**NFS 3** knows that a folder has changed only by its time. With times of one second, both `actimeo=0` and a refresh missed a rename, 3 times of 3, and `lookupcache=none` and 4.2 never did.
Linux's usual tick is 1 to 4 ms, in which a farm finishes several frames. Any process on the machine can fill the cache inside that tick, so no care of ours helps. We refuse the mount, and name the option.

**FUSE** shows neither its timeouts nor how it numbers inodes, so it is refused until the operator declares it. The tests declare their imitation in the same way.

## What it costs

Requests of one frame under vproc, on NFS 4.2 in [the guest](real-nfs.md), in its third run, four folders deep.

| Frame | Requests | The imitation of epochs | With no vproc |
|---|--:|--:|--:|
| 200 imports | 249 | 236 | 36 to 132 |
| 500 textures | 19 | 6 | 1 |
| 100 textures | 18 | | 1 |
| The same, printing a line to the client after each | 612 | | |
| 100 of `vsh`'s `[ -e tex/N ]` | 307 | | |
| 100 lines by `vsh`'s `read` | 113 | | |

The last three rows are the price of the simple rule: the answer to each write is a message, and so begins an epoch. If a server feels that, exempt the message that only ends a write.

Seconds on the FUSE imitation, on four cores of a loaded machine, in three alternating runs. Before, these gave no exact files.

| Work | Before | With epochs |
|---|--:|--:|
| bash starts 300 programs | 0.8, 0.8, 0.8 | 1.3, 1.4, 1.2 |
| 200 pipelines at once, in one circle | 3.3, 2.8, 2.9 | 4.2, 4.1, 4.1 |
| 500 MB through a pipe between machines, with a shared file open for writing at each end | 4.2, 4.2, 4.4 | 9.8, 10.7, 8.7 |

The pipe pays a sweep at each end for every block, and its writer loses its conduit.

## The screen

Microseconds for a call on a local path five names long, on a farm, on a loaded machine, in three alternating runs.

| | `stat` | `open` and `close` | `stat` with threads |
|---|--:|--:|--:|
| Before | 19, 18, 18 | 48, 45, 51 | 86, 77, 34 |
| The walk, and then the old handlers | 44, 43, 29 | 72, 51, 66 | 144, 181, 141 |
| The walk, and a handler only where one is needed | 21, 25, 34 | 23, 28, 32 | 48, 27, 60 |

These calls are still ptrace stops, which work on every kernel. The agent's loop walks what the kernel has cached, by `RESOLVE_CACHED`, and gives the rest to a thread.
A prototype heard them as seccomp notifications on a thread of its own, and took about 7 µs on an idle machine ([its patch](paths/screen-by-notifications.patch)). It refreshed nothing, needed Linux 6.18, and could stall all of a program's
descendants on one caller's memory. It is the next step for speed, and was not built.

## What the first version missed

- **Pages beside a writer.** While any process on the machine has a file open for writing, NFS takes every change for its own and keeps the pages. On real NFS, `vsh` read `old` after waiting for a child that wrote `new`.
  We now drop the pages of a changed file that the job has opened for writing on that node. We cannot see a writer that is outside it.
- **Mapped pages** stay until somebody reads the file. A sweep now reads a byte of each mapped file that is not code.
- **A renamed working directory** keeps its old path in the kernel. `vsh` started programs by that path, and so in the folder's successor. The first fix asked the server at every `getcwd`, and the textures took 521 requests.
- **A FIFO between two nodes of one machine** carries news past both agents. A program that opens one there now has its transfers trapped. A byte read from it costs a sweep, so machines with one node are spared that.
- **Ignored signals were lost** on a farm: a program's start waited for its walk before it read them from the core. The promise check found that, and no case had.
