# What a call on a path costs

## The problem

On a farm every call on a path passed [the screen](epochs.md) in a ptrace stop. `bench/tax/run` showed a `stat` at 80 times Linux's time, and `make` at 8 to 10.

## Looks that need no screen

A filter cannot see a path, so it must trap all of a program's looks or none. This is what the screen does for a look, and how that is kept when none is trapped.

| The screen's duty | How it is kept |
|---|---|
| To refresh a mount that caches, and refuse one that cannot be made exact | There is none, and no automounter. The agent asks the kernel about changes of its mounts at each turn, so before any news and four times a second. Any `mount` by the job ends the speed too |
| To compare the path with the model's | The machine is the model and lacks no mount, or the operator has declared that nothing is compared |
| To serve `/dev/stdout` and its kin, if they stand for a file or folder of another node | The agent has no such proxy. For a pipe the kernel's answer is right |
| To serve `/dev/tty` | A job with a terminal still has its opens screened, but not its other looks |
| To make `TMPDIR` before its first use | It is there already |
| To bring the two ends of a FIFO together | Opens for writing are still seen. A program that has run is looked at within 250 ms, and if it waits at a FIFO, its looks are seen from then on |
| To count a FIFO between two nodes of a machine as news | The machine has one node |
| To tie the maker of a file in a local place, and keep a removed file | Those calls change something, and are still seen |

When a condition ceases to hold, each thread is interrupted and then stops at every call. At the first, its process adds a filter that traps looks. One that has a filter of its own may be killed for adding another, so it goes on stopping at every call.

**Away from the model, looks stay screened by default.** Comparing machines needs each path. To compare whole disks beforehand would take seconds, and any one package would fail it. `fanotify` tells of opens that succeed, but not of tests or of missing names.

## A cheaper screen

- The common calls are asked through the listener, as reads were. One that needs a handler is made again under ptrace, so an open on NFS has two more stops than before, beside its request to the server.
- The walk leaps to the last folder in one call where nothing on the way needs a refresh. A missing name on a local disk, a known program's interpreter and a local database's header need no thread.
- After 24 plain calls, a thread borrows the listener. It may block on the caller's memory, so threaded programs need no second hop. The loop takes the listener back if it is stuck for 10 to 20 ms.
- A call that dozed, such as `wait`, no longer parks once more after it has returned.

The first and third need Linux 6.18, as [the listener](native-traps.md) does. The rest, and unseen looks, need nothing newer than 6.1, but were not timed there.

These are ratios to Linux away from the model, on four cores of a quiet virtual machine with Linux 6.18. Each cell has three runs. Reads were still trapped.

| | `stat` | `git status` | Bash loop | `find` | `make` |
|---|---|---|---|---|---|
| As built | 23, 24, 22 | 37, 31, 36 | 5.9, 5.6, 6.6 | 20, 22, 22 | 20, 22, 20 |
| With no borrowing thread | 38, 39, 40 | 62, 63, 82 | 8.5, 8.1, 8.7 | 21, 25, 29 | 18, 16, 21 |
| That thread always shares its caller's core | 24, 23, 20 | 30, 38, 28 | 5.7, 7.5, 6.3 | 19, 19, 23 | 19, 20, 21 |
| The loop shares a core from the first quick question | 26, 23, 26 | 37, 29, 44 | 6.0, 6.4, 7.0 | 20, 19, 16 | 19, 20, 24 |
| [The loop polls for 60 µs](paths/agent-polls-between-stops.patch) | 25, 23, 27 | 37, 29, 28 | 7.3, 6.3, 6.4 | 15, 17, 27 | 20, 23, 17 |

The last three gained nothing that the runs could show, and were dropped. The leap and the saved stop were not timed by themselves.

**The screen is still far from its floor** of 4 µs a call. Forty compilations make 55,000 calls, two thirds of them `readlink`, and one thread screens them all. Its profile is flat, and half of the time goes in waking and being woken.
Several borrowers for one listener were not tried. Only an answer inside the program would remove the wake-ups.
