# An attempt to break the fixes for locks and shared files

This is an independent reading of the fixes for [files-459](../bugs/files-459.md), [files-461](../bugs/files-461.md), [files-222](../bugs/files-222.md), [files-87](../bugs/files-87.md), [files-500](../bugs/files-500.md),
[files-460](../bugs/files-460.md), [files-210](../bugs/files-210.md), [files-230](../bugs/files-230.md) and [files-501](../bugs/files-501.md). It describes them as they first stood.
Each find was shown on real nodes and has a control that passes. The causes come from reading the code. "The old build" is that of commit ccae3505.

## New bugs, which the old build does not have

1. **An alarm did not always end a wait in `flock`.** A waiter whose file has a home now tries again and again, and a signal that comes between two of its pauses only runs its handler.
   From 2 to 10 of each 100 alarms were missed, in one job on one machine, and none of 2,400 on the old build. A Python program with one alarm then waits for good. `flock -w` was not affected.
2. **A job never got a lock that another job's workers passed among themselves on another machine.** Their machine's claim always has a taker, and a recall that is refused leaves no mark. `flock -w 10` gave 1. On the workers' own machine it got its turn.
3. **A stopped job's waiters could keep another job from a free lock.** A waiter whose file has a home counts as the holder during each of its tries, and a stop may come just then. With 24 waiters that happened in 2 of 12 stops.
   `stopped-scripts-wait-for-a-lock-holds-up-no-other-job` failed in the same way, in one of six runs.
4. **A workstation's shot and a job that it started with `vp run` overwrote each other's lines in one log.** The first counts as the workstation's and the second as the node's, so they have different keepers. Half the lines were lost, with status 0.

## What the fix of files-87 missed

5. **After a drain, an `flock` through an inherited descriptor kept nobody out,** on a mount with local locks. If the drain has brought the file to the caller's own node, the visit to its home is refused as needless, and no claim is made.
   Nor is one made while the home is still being drained.

## What held

- Five jobs on five machines took turns by `flock`, by `lockf` on a part and on the whole, through an appending descriptor, in `/tmp` and in an SQLite database, while a node was drained. Only the inherited descriptor let two in, and all 120 rows were kept.
- Of 240 calls of `flock -n` in a row, from different machines and jobs, none was wrongly refused. A waiting job got its locks 4 s after the holder's machine was unplugged, and not before.
- A lock kept out its own job and another after its holder had left the machine.
- `make >log 2>&1` gave the right log when it was run again on another machine, when it emptied a log that another machine kept, and when its commands used `cat`, `tee`, a seccomp filter or a child that wrote late.
- Frames filled one mapped picture when they had threads or a log, and while their node was being drained. Frames that held a lock or a file in `/tmp` could not go and lost rows, with a warning, which is the open part of files-230.

## The tests

Of the fixes' 14 cases, 11 fail on the old build, and each fix has one among them. The other three pass there: `stopped-scripts-wait-for-a-lock-holds-up-no-other-job`, `frames-that-map-an-input-for-writing-spread` and
`make-and-its-frames-write-to-a-log-that-another-machine-keeps`. They guard against harm from a fix, and do not show a bug. All but the first of these passed six times in six, with five running at once. These fixes changed no existing test.

## Not tried

Real NFS, several nodes on one machine, the death of a registrar under load, a stalled mount together with files-500, and mappers that take two pictures in different orders were not tried.
