# Late writes: a machine fences itself from the file server

## The problem

In eight nights of ordinary faults, 19 of 20,548 finished pictures were spoiled, with status 0. All followed the 55 cuts of 4 to 12 s.
The fence froze a lost frame, but what it had written stayed in its machine's NFS cache. The retry wrote the same inode elsewhere.
When the machine came back it killed the frame, and closing the file sent the old bytes. A header that is filled in last became the empty one again: "moov atom not found".

Two more ways led to the same result, with no node lost. A frame timed out on a stalled mount, and its bytes landed when that woke (7 of 8 pictures, on NFS 4.2).
And a killed program's mapping outlived it, so that a daemon's crash spoiled the retry's picture with no cut at all.

## The designs

Each was run once for each setting, in emulated guests on real NFS 3 and 4.2, with Linux 6.1. The winner also ran on 6.12. [The prototypes](paths/late-writes.patch) are kept.
A guest cut off 14 frames: plain, large, a temporary name, a checkpoint, `>picture`, a mapping, a hard link, a tile and a `>>` log with living writers, inside `fsync` and `close`,
and `open(O_TRUNC)`, `unlink` and `rename` just after the cut. Those three arrive late too, and act on the name.

| Design | Spoiled of 14, on 3 and 4.2 | Why not |
|---|---|---|
| Nothing | 14, 14 | |
| A new inode for each file at the verdict | 6, 6 | Living writers lost their tile and line with no error, a hard link was parted, and a lock got two holders |
| A lock, and the end of NFS's own lease | -, 14 | Bytes landed after four lease periods |
| A lock, and revoking the client | -, 4 | It needs the server's root, and misses calls on names |
| Mounting with `sync` | 5, 5 | Four times the requests, and it misses mappings and calls under way |
| A gate alone | 10, 11 | The bytes wait behind it |
| Gate and discard | 3, 1 | One socket held 2.9 MB of old requests |
| **Gate, discard, and destroying the sockets** | **0, 0** | |

The discard took 0.1 to 0.5 s, and the mount worked again within about 3 s. A gate that was shut for 120 s lost no byte. Nothing is recorded, so it does not matter who writes next, and the verdict waits for nothing.
Killing before the discard leaked 10 locks of NFS 4, and the other order one. Opening and closing each locked file as its user freed them all, in either order.
So the daemon still kills first, and a crash and a verdict take one path.

## Whose mount?

The prototype gave jobs a `nosharecache` copy of each mount, since on the machine's own the discard holed a bystander's file, whose `close` gave only `EINTR`.
But two mounts are one client, and the server recalls no delegation for a client's own write. After a write through one, the other read `old` even 65 s later, and a traced job read `newe` for `newer`, 3 times of 3.

| Choice | Jobs | Programs outside vproc |
|---|---|---|
| A second mount | Read stale bytes on an ordinary day | Safe |
| One mount, and no discard while an outsider has unsent bytes | One open log on NFS turns the promise off | Safe |
| One mount, and copy the outsider's pages aside | | Nothing tells which bytes of a page are dirty, and a partial page cannot be read without the server |
| **One mount. Discard only what we owe, and signal whoever loses with us** | Exact | Lose unsent bytes only if a dead node owed some on the same file system, and never in silence |

An error of writeback stays with each open file until an `fsync` takes it. So the warden borrows each outsider's descriptor and syncs it, and knows exactly who has lost bytes.
SIGBUS is what Linux itself sends when a file's dirty page is lost, and many applications save their work on it.
For the same reason our own files are flushed one by one: `syncfs` would take an outsider's bytes for ours, and discard them for nothing.

## Smaller choices

- **A process of its own, and not the spawner.** systemd kills the spawner 0.3 s after a crash, the spawner may never wait, and a daemon that starts needs the same code with no agent.
- **Programs freeze a quarter of a lease early.** The gate stalls the whole machine's NFS, so a stall of the farm must end with it removed. That needs a flush after the last write and before the gate shuts. The seventh of a lease between its end and the verdict is the slack for clocks, and cannot be spent.
- **Renewals pass through the warden.** One rule then keeps programs from running with no gate, and a new incarnation's from running into the discard.
- **libnftables is loaded at run time.** Linked, it and five others would be mapped by every agent. Running `nft` would cost two processes a second.
- **A timed-out need's exit waits, and not the next attempt's start.** Its node knows which mounts it used, and no message is needed. `timeout` on Linux waits for such a child too.
- **A killed job's end does not wait, and its successor does.** Holding the end back would have been simpler, but SIGKILL must end a job whatever its server does.
- **Kept frames.** `Debts` is given the processes that will not be adopted. If those are clean, nothing is discarded.

## In the product

| In `tests/debian`, once each | Spoiled of 14 on NFS 4.2 | On NFS 3, with `lookupcache=none` |
|---|---|---|
| 9c80b441 | 11 | 9 |
| With the warden | 0 | 0 |

The rest are safe in vproc anyway: it sends each write to stdout or a log at once, and looks a name up at the server before it opens it.
The first version of that test passed on 9c80b441 too, and so proved nothing. It told its frames of the cut by a signal, and vproc flushes a program's files at any news.
The frames now watch a local file, and the test checks that most of their bytes are unsent at the cut.

Two bystanders with unsent bytes got SIGBUS, and one that had synced went on.
A night of 10,000 frames with 50 cuts, on the imitation, spoiled none, and fails in its first shot with the gate and the discard disabled ([its record](readings/rules-for-frames-and-machines.md)).
`tests/mounts/warden_test.cc` runs the deciding part through 3,000 random orders of cuts, pauses, verdicts and crashes.

## What is left

- A request that a stalled server already holds is beyond any client.
- A daemon that crashes while its server is out of reach leaves no list of locks, so those of NFS 4 may stay until their user next closes that file on that machine.
- After a machine's clocks have stopped, only the files that are open when it hears of its verdict are named.
- Bytes that an outside program wrote through a mapping which it has since dropped have no process to tell. The log says only that there was a discard.
- [A job from another directory](bugs/frames-7301.md) knows nothing of one that was killed on a stalled mount, and so can be overwritten by it. So can the next attempt of a job in the foreground whose script's machine failed during such a stall, if the writer was no need.
- With a delegation for writing, NFS 4 may return from `close` before the bytes have gone. A frozen node does not see those as owed. This is reasoned, and was not run.
