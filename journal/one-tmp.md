# One /tmp for the farm

## The problem

Each machine had its own `/tmp`, and vproc imitated one: it copied what a child left to its parent, sent a process home for an older file, and read programs' arguments to guess what they meant.
It parsed the flags of `cp`, `mv`, `rm` and `grep`, and marked folders with an access time in 2038. A review counted 49 closed and 7 open bugs of that one cause. With the emulation of NFS's locks it accounted for 30 of 53 regressions.
No guess could mend the plainest of them: frames that take turns by `mkdir /tmp/lock` all got in ([files-229](bugs/files-229.md)).

## The options

| | What was found |
|---|---|
| **A. One `/tmp` on the file server** | Chosen. Its price is a change of promise: a job no longer sees the artist's own `/tmp` |
| B. Serve the job's home's `/tmp` by FUSE | Names and locks were exact in a prototype. But at a round trip of 0.2 ms `sort` was 49 times slower and ImageMagick's cache 520 times, it adds a protocol, and it dies with its home |
| C. Send home whoever touches `/tmp` | Reasoned only. Blender does, so no shot would spread |

A was first tried as [a patch](paths/one-tmp-prototype.patch), on the FUSE imitation and on real NFS 4.2 under an emulated Linux 6.1. As first proposed it gave wrong answers in silence, and needed seven changes.

| As proposed | Now |
|---|---|
| A bind mount keeps NFS's caches: after `wait`, a parent read the old file | The daemon mounts the export itself, and reads the options back. `remount,bind` returns 0 and changes nothing |
| Every need had a local `TMPDIR`: frames missed the script's file, and their pictures vanished | It is an option, `--local-tmp`, which ties |
| NFS keeps a folder's `flock` local: a counter reached 1 of 3 | `ties/locks` stays, for folders |
| A far socket gave `ECONNREFUSED`, so tmux removed a live server's socket, even another job's | Sockets are listed for the whole farm. A caller goes there, or gets `EHOSTUNREACH` |
| The open of a far FIFO hung | An open that waits is found by its `wchan`, and goes to the other end |
| One Python `Lock` in `/dev/shm` kept every frame on its machine | A semaphore ties only its maker's family |
| `vp run cat /tmp/scene` read an earlier job's file | `vp run` refuses or warns, by what exists |

The mount's options were chosen on real NFS. Each trial looks, changes something from another client, and looks again.

| Options | Wrong after the writer closes | Wrong while it is open | Requests for `gcc -c` | For `sort -S1M` of 2.7 MB |
|---|--:|--:|--:|--:|
| Default | 140 of 200 | | 12 | 224 |
| `lookupcache=none` | 20 | | | |
| `actimeo=0` | 0 | 20 of 20, with `lookupcache=none` | 28 | 335 |
| **`noac,lookupcache=none`** | **0** | **0** | 28 | 895 |

## Where the mounts are

The prototype had them in the daemon's namespace. That hides the daemon's own folder if it is in `/tmp`, and six cases showed that it misses the machine's later mounts unless those are shared.
So the daemon only holds a namespace that has them, and each agent copies the two mounts into a fresh namespace. An agent needs one anyway, for the job's `/dev/shm`, since it opens `vsh`'s files.
Copying a mount asks the file server nothing.

A tmpfs for each agent would have been the simplest private `/dev/shm`. But an agent ends after an idle second, and a machine may have several nodes. So it is a folder in the machine's own, which the daemon removes after the job.

## Locks

vproc also kept locks itself, by byte range, for mounts that do not pass them to the server. It did so only because the test rig's imitation was such a mount. Five bugs were open there, and two lost updates.
Now such a lock fails aloud. FUSE does not say where it keeps locks, but the kernel lists one in `fdinfo` only if it kept it, so the first lock on a mount shows that.
A FUSE program that takes locks and keeps them to its machine [is found out by another machine](bugs/files-850.md).

What is left, for folders and WAL databases, was keyed by user and machine. It is now keyed by path alone, so it holds among all jobs.

## Removed files

NFS keeps a removed file only for the machine that removes it. To ask the whole job before each removal would put a round of messages into every `rm`.
To keep every file until the job ends would fill the server. So a file first gets a second name, and the job is asked afterwards, about a hundred files at a time.
The first version lost its list when the agent ended, being idle. A later agent now takes over the large files.

## A late file server

Whether a node takes work is fixed when it joins. So one that can at last mount `/tmp` leaves in good order and executes itself again. It runs nothing by then.

## What is left

- A renamed folder's lock is missed if its holder has moved to another node of the same machine. So is any renamed socket or folder between a file server's own machine and the others ([more](settling.md#sockets-and-folder-locks)).
- Removing a file from `local_places` ties nobody.
- A program that passes a stream to its server, as `tmux` does, is refused if it reaches the socket from another node without going there. Rigs whose machines share one mount show that.
- Nothing notices a `single_machine` that is left set when a second machine joins.
