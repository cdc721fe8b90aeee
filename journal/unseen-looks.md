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
