# Bugs that are the same on Linux, or have no fix

**The problem.** Fourteen known bugs were thought to be no fault of vproc's. That is easy to claim, so each needed a test that shows the same result without vproc, or an argument that no fix exists.
Somebody who wrote none of the code wrote these, and a second reader checked them. Each test is in `tests/cases/answers`, and its control is plain Linux.

## They hold, and are stated limits

| Bug | Without vproc | Test |
|---|---|---|
| core-3002, -3003, -3004, -3006, -3009 | `timeout --foreground` stands between a launcher and its command as `need --retry` does. A SIGHUP to the parent comes back, `kill -- -$!` finds no group, a stop is not heard, no parent-death signal comes, the sender is the parent, and SIGCHLD is not passed on | `retried-need-stands-between-as-timeout-does` |
| night-2104 | make does not see that a folder above an input was renamed away and back | `input-whose-folder-was-swapped-and-put-back-is-unchanged-as-for-make` |
| clients-6120 | `tail -f` drops the same bytes. The log itself is whole | `followed-log-is-known-to-be-emptied-by-its-size-as-in-tail` |
| clients-548 | `{ shot \|\| shot; } >>all` keeps the first run's lines | `retried-job-appends-again-as-a-rerun-does` |
| files-234 | A command run on the farm, as by `ssh`, reads the farm's `/tmp`. `vp run` also warns | `computed-name-in-tmp-is-the-farms-as-under-ssh` |

The first guess was plain `timeout`, and for core-3003 that is wrong: it leads a group of its own, so `kill -- -$!` works. And coreutils 9.1 passes on only a few signals.
A SIGUSR1 to it kills it and leaves its command running, where `need` passes it down and the command dies. The launcher gets 138 and no signal from both.

| Bug | Why no fix exists |
|---|---|
| operator-2201 | The daemons of 0.3.0 stored status 0 before this build was installed, and the user may have been told it. The same record is left by a job whose script made up for a drain. To run one again unasked would take back a confirmed answer, and write over its pictures. `vp resume` renders the rest: `retried-job-that-the-last-release-cut-short-is-rendered-by-a-resume` |
| membership-17 | [Two runs](bugs/membership-17.md) leave every survivor with the same bytes. In one a status was told and in the other it was not, and in the second two members must serve without the third. To refuse both would stop the farm after every plain crash of two. With the disk alone put back, the status survives: `status-survives-one-etcd-disk-put-back-bit-for-bit` |

## It holds, but breaks a promise, and stays a known issue

**programs-1102.** Linux too gives USR1, USR2, USR1 when the first handler is still running: `later-signal-passes-one-that-a-slow-handler-blocks-as-on-linux`. There the handler waits for USR2, so to keep the order would hang it.
That argument does not cover a handler that masks both signals, or one that a broken link holds up. [Those forms are mended](handlers-own-time.md).

## They do not hold, and stay known issues

- **room-408.** No number of copies in memory is enough, but a fix exists: store each need's end before its parent is told. It would cost a write to etcd for each frame, and nothing promises that frames go on without etcd.
  The short counts are no silent wrong answer: `exact` is false, the job has a notice, and `vp failures` gives 1. `short-counts-of-unlisted-needs-are-said-to-be-short` holds it to that.
- **clients-2401.** An orphan's origin knows where it lived, so the event could name it unless the origin died too. And Linux's process connector names every process that ends.
  The event is no wrong answer: it has the job and the node, and its `pid` is null. `events-tell-of-lost-orphans-with-no-wrong-id` holds it to that.
