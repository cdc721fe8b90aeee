# Kept frames: how the keeper sees each look at a path

## The problem

An hour's independent test found about 25 faults in `need --keep`. A frame rendered with a stale module, wrote into a bare mount point, or lost 400 lines of 600 in a container, and gave 0.
Most had one root. The guards were in the agent, which a kept frame lacks. Its own watch, by fanotify, saw only successful opens, by their resolved paths, on the mounts that it began with.

## The options

One program, [`kept-frames-ways-to-see-looks.patch`](paths/kept-frames-ways-to-see-looks.patch), does the same calls under each way. It ran three times on four cores of a host with a load of 150, so each wake-up was slow, and the times compare only with each other. It was not run on Linux 6.1.

| | Linux | ptrace, with a filter | Seccomp listener | fanotify |
|---|--:|--:|--:|--:|
| `open`, µs | 0.7 to 1.3 | 56 to 82 | 45 to 60 | 62 to 65 |
| A `stat` that fails, µs | 0.9 to 1.4 | 54 to 82 | 63 to 81 | 1.0 to 1.4 |
| Of 20,000 such, seen | | all | all | **0** |
| `stat` gives EINTR, in 1,000 handled signals | 0 | 0 | **180 to 219** | 0 |
| An ignored signal cuts `epoll_wait` short | no | **yes** | no | no |
| The frame can have a listener, as container runtimes do | yes | yes | **no** | yes |
| Seen in a new mount namespace | | yes | yes | **no** |

- **The listener** had `WAIT_KILLABLE_RECV`. A signal that comes before the question is heard still withdraws it, and only a tracer could hide that EINTR. No program expects one from `stat`.
- **fanotify** could be given marks in each namespace, but nothing tells it of a new one, so that was not built. For what it cannot see, whole folders would be compared beforehand. Merely listing `/usr`, `/etc` and `/opt` took 7.8 s for 197,000 names, and any unrelated difference would bar the machine. A bare mount point, a lock and a mapping would each still need a mechanism of their own. It also has 128 groups for a user, and opens each file again, which NFS 4 may refuse. [The old watch](paths/kept-frames-watch-by-fanotify.patch) is kept.
- **ptrace was chosen.** Its one wrong row is one that a tracer can put right, and it needs nothing newer than Linux 5.3.

We had guessed that the listener would be much the quicker. It was not, but we did not give it `SYNC_WAKE_UP`, which Debian 12 lacks.

## Choices in the building

| Question | Options | Chosen |
|---|---|---|
| Where do the rules live? | The whole screen needs an agent's process table | The watch calls the agent's `files::walk`, its table of calls and its filter's compiler. What to compare moved to `files/path_use.h` |
| When is a file closed? | A trap on `close` doubles the stops, and misses `munmap` and exits. fanotify or inotify for that alone keeps the limit of 128 | A look in `/proc`, on the tracing thread. A shell moves descriptors at each redirection, and could slip one past the look, so `dup` and its like are trapped |
| How is it frozen? | An agent drops the SIGSTOPs of a freeze. But one whose sender is lost, at the limit of pending signals, could not be told from a user's | Stops are passed on as they are, and a thaw continues every process, as before |
| What of a machine that differs? | End it with 126, as before. But it now sees many more differences | It is evicted, and its need passes that machine over |
| 32-bit programs | Agents refuse their calls, but kept frames had run them | Each call is trapped, and those on paths are translated |
| io_uring | Its opens cannot be seen | `EPERM`, as under Docker, or where it is turned off |

## What went wrong

- A drain first waited for a killed frame's unsent writes, and so hung on a stalled mount. It waits for no other killed program's, and stopping the node harms no job.
- By reading, SIGTERM no longer ended a frame that waited for a stalled mount, since Linux turns a fatal signal into SIGKILL only for an untraced process. Process 1 now does that.

## The cost

`bench/kept-frame`, on three cores of a busy host, which an emulated guest shared. Processor time includes the keeper's. The old watch was not run beside it, so its ratios are [the earlier ones](kept-frames.md#as-built).

| Scene | Linux, s | Kept, s | Processor time on Linux | Kept | Time over Linux's, by fanotify | Now |
|---|---|---|---|---|--:|--:|
| A render | 20.2, 16.7, 16.1 | 16.0, 16.6, 15.1 | 14.1, 13.1, 13.5 | 13.5, 14.1, 13.1 | 0.97 | 0.96 |
| 40,000 openings of a local file | 2.5, 1.7, 2.2 | 3.4, 3.3, 3.7 | 1.0, 1.0, 1.4 | 2.6, 2.7, 3.0 | 1.01 | 1.60 |
| 5,000 on the imitation of NFS, uncached | 1.5, 1.5, 1.5 | 11.6, 14.9, 15.5 | 0.5, 0.5, 0.5 | 2.1, 2.4, 2.4 | 1.32 | 9.9 |

The last is bad, and mostly waiting. We did not measure for what. By reading, no name there is cached, so each walk takes a new thread, and repeats every lookup on the server. A mount that caches was not timed.

Both nights of Blender passed. On Debian 12's kernel and real NFS, `kept-frames` and `kept-frame-unpacks-an-archive-with-links` passed, before the watch had marks or told of signals. The night was not run there.

A kept frame on a farm can no longer trace its children, so debuggers and LeakSanitizer fail there. A child that is made with `CLONE_UNTRACED` gets ENOSYS from the trapped calls.
At first each path of the machine's own cost a question to the daemon, which made [a search twenty times slower](bugs/fixes-10005.md). The watch now uses the agents' marks.

## What is left, by reading

- An ignored signal can still give EINTR if another thread takes the signal first. One restarts a socket's timeout, may double that of `epoll_wait`, and may cut a `writev` or a `sendmsg` short.
- A descriptor that is on its way through a socket, and open nowhere else, counts as closed.
- `bind` and `connect` are not walked.
- The wait for the caches at a frame's start is probably needless now, since its first look at a path refreshes that.
