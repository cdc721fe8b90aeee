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

## Against 2262ee74

`taskset -c 0-3 bench/tax/run --runs 1`, alternately with 814ce3a6, on a quiet virtual machine with Linux 6.18. Each cell has the three runs' ratios to Linux. All outputs were equal.
The new build also traps fewer reads and writes. *Alike* is away from the model with `--farm alike`. That machine has no Blender, povray, oiiotool or ffmpeg.

| | Old, home | New, home | Old, far | New, far | New, alike |
|---|---|---|---|---|---|
| Python's imports | 2.7, 2.8, 2.3 | 1.06, 0.97, 1.07 | 2.7, 2.9, 2.1 | 3.4, 2.5, 2.8 | 0.93, 1.25, 0.79 |
| `make` | 12, 11, 13 | 2.8, 2.4, 2.7 | 12, 9.7, 13 | **20, 19, 20** | 2.4, 3.0, 2.7 |
| `find` | 37, 38, 36 | 2.8, 2.8, 3.4 | 38, 40, 36 | 19, 17, 19 | 4.1, 3.8, 3.2 |
| `tar` | 26, 25, 25 | 1.5, 1.5, 2.1 | 26, 24, 26 | **103, 86, 110** | 1.8, 1.5, 1.6 |
| `git status` | 96, 84, 91 | 1.8, 2.8, 2.5 | 100, 79, 96 | 27, 37, 39 | 3.3, 3.7, 3.1 |
| Bash loop | 6.9, 6.7, 7.6 | 3.5, 3.2, 3.3 | 6.8, 6.5, 7.9 | 5.9, 6.1, 6.4 | 3.6, 4.1, 3.4 |
| Textures | 34, 42, 41 | 1.8, 2.1, 1.8 | 34, 43, 39 | 19, 21, 21 | 1.7, 2.0, 1.9 |
| `stat` | 89, 85, 106 | 1.1, 1.1, 1.1 | 82, 83, 102 | 22, 22, 28 | |
| Fork, exec and wait | 3.5, 3.3, 2.9 | 2.7, 3.1, 2.7 | 2.7, 3.7, 2.9 | 3.5, 3.5, 2.9 | |
| `vp run true` | 18, 19, 16 | 16, 22, 22 | 20, 22, 19 | **24, 33, 35** | |
| `need true` | 7.3, 7.8, 7.0 | 8.1, 7.5, 7.3 | 8.7, 10, 7.7 | 11, 9.6, 11 | |
| `zip` | | 1.1, 1.2, 1.4 | | 51, 54, 54 | |
| `grep -r` | | 1.9, 2.1, 1.8 | | 122, 123, 133 | |
| CMake | | 1.8, 1.8, 1.6 | | 6.4, 5.0, 4.9 | |
| Perl's imports | | 1.0, 1.2, 0.8 | | 5.7, 3.7, 4.4 | |
| SQLite, 500 transactions | | 19, 19, 22 | | 21, 23, 24 | |

**The bold rows are slower than they were.** The old build compared no paths with the model's. The benchmark's folder counts as each machine's own disk, so each small file that is read there [costs a question](unlike-machines.md#every-path), which one on a file server would not.
We did not find why `make` is so slow under the screen: it gave 16 in one run at home with `--farm nfs`, where nothing is compared. SQLite's locks are still ptrace stops.
