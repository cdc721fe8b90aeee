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
