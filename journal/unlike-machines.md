# Machines that differ from their job's

## The problem

At 2262ee74 only a real program's move compared anything, and only its binary. A machine with an old `#!` wrapper rendered with it, with status 0. One without the project's mount failed every need that it took,
and so took nearly all of them; or it showed the folder as empty. A script's own FUSE mount was an empty folder to its frames.

## Options

| | Why not, or why |
|---|---|
| Carry a fingerprint with each process | A subshell is placed before it knows what it will run, in one message that cannot be refused. Every move of a sleeping shell would need an agent at both ends, and would wait for a stalled server |
| Compare the folders of the `PATH` once for each job | Any one package that differs would shut a machine out, though no frame used it |
| Take the version that most machines have | In the middle of an upgrade that is the old one, and it can change during a job |
| **Ask one machine, at first use** | Built (`src/likeness`). A shell that uses no file pays nothing |

The model is the machine where the job was submitted, and not that of its first process. A detached job's first process is sent to any machine, which may be the very one that is out of date.
At first a model that was silent for 2 s was replaced by the machine of the nearest ancestor. That made "cannot tell" into "alike", so a busy model let an old wrapper run. It is now waited for until its verdict.
The job must outlive it, so each answer is also kept on the ancestor's node, which then stands in.

A wrapper that is installed by a script has another time on every machine, so small files are compared by their bytes. Large ones come from packages, which keep their times.

## Every execution

At first only a need's own command was to be compared. But the usual frame is a script on the file server that calls a renderer on the machine's disk. So a real program is held at the end of each `execve`, away from the model,
until the daemon has a verdict. If the file differs, the process becomes a managed shell, as it does for `vp run --need`, and that shell leaves and executes the file anew. So the rule for leaving is written once.
The program loses an `argv[0]` that was not its path.

It costs one round trip to the daemon for each execution, and one to the model for each program, node and 5 s.

## Every path

Programs alone were too little. A frame wrote under a bare mount point by a full path, ran an old script through an interpreter, and did not find a renderer that `timeout` searched for.

| Option | Why not, or why |
|---|---|
| A machine differs if it lacks any of the model's shared mounts | A workstation has mounts that no frame uses. It mends one bug of three |
| Compare the arguments that name files | It misses what is sourced, imported or linked, and it guesses |
| Let the frame go on, and fail the job afterwards | An ordinary shot would fail for one stale machine |
| **Compare each path that ends on a machine's own disk, before the call** | Built. The screen already walks every path, so it knows which those are. Paths on a file server cost nothing |

The hard part is what may differ. Each machine has its own name, accounts and caches, and an undeclared cache must not draw the whole shot to the model. No property of a file tells a cache from software:
root's jobs may write anywhere, and a record of what jobs made would not outlast a daemon. So there are two rules. What has changed since the job began is taken for the job's doing. Names that are a machine's own by custom are listed in `sighting.cc`.
Any other difference passes the machine over, aloud, which costs time and no frame. That includes the C library, so a farm whose machines are patched at different times runs on those that match the model until `uncompared` says otherwise.

A program that has begun is moved, and makes its call again. Its open scripts are then compared by their bytes, as wrappers are. A child of `vfork` cannot move, and that is how Python, dash and make start programs.
If it executes a file that only the model has, it is given `/bin/sh` instead, which is turned into a managed shell before its first instruction.

The first version took any name with `cache` in it for a machine's own, and an old `geo_cache` was rendered. Such a path may now be absent, but not different. It also compared large files by their times, which differ wherever each machine runs `pip` or `cp`.
They are now read when only the time differs, and a move uses the digests that the comparisons have left.

A program that uses a new path on its machine's own disk waits for a silent model's verdict. It does not if the two machines are known to share that very folder, as containers on one host may.

**What it costs.** One question for each path was too slow, since each passes through two agents and two daemons. So from the third name in a folder, the names, sizes and times of the whole folder are compared at once.
Where those differ, each path is still asked about. These are three runs of one frame on the namespace rig, at -O1. The host's load was 80 to 140 on 32 cores, so a question took 1 ms at best and 16 to 32 ms at the median: trust the counts, and not the times.

| | Python, six imports | Blender's start | `find /usr/share/perl` |
|---|--:|--:|--:|
| Packets to the model: programs only | 27 to 35 | 43 to 65 | 31 to 44 |
| each path | 424 to 454 | 1,404 to 1,480 | 2,150 to 2,599 |
| folders at once | 187 to 197 | 348 to 366 | 699 to 739 |
| Seconds: programs only (-O2) | 0.3 | 1.0 to 2.4 | 0.3 to 0.6 |
| each path | 1.4 to 2.3 | 11 to 20 | 45 to 61 |
| folders at once | 1.7 to 2.1 | 3.3 to 4.7 | 3.0 to 7.9 |

A question cost the model's daemon 0.2 ms, with the look by its agent. It keeps each answer for a second, so that a farm's machines share one look. So 1,000 machines that start Blender at once cost it 70 s of processor time at most, and less by what they share.
That was not run. Each program has one question under way at a time, so the starts would be slow, and no queue could grow without bound. If it matters, let nodes that have an answer pass it on.

**Whole trees, and then small files one by one.** After eight questions below a folder, all that is below it is compared at once, up to 4,096 names. In three runs each, a Blender start's packets to the model fell from 322 to 345 to between 161 and 169.
Then an independent test read an old file that had the new one's size and time, as installers that fix their files' times leave them. A survey cannot see that. So a file of up to 1 MiB that is opened for reading is again asked about by itself,
and the start takes 443 to 460 packets, which is more than before. Tests, listings and missing names still cost no question. [Marks](marks.md) have since replaced the surveys. The case is `frames-read-no-old-file-deep-in-a-tree`.

## What the model lacks

At first that bound nobody, for the sake of `need -t gpu gpu-render`. So a frame ran an old renderer that only its machine had, and a model without a mount wrote under the mount point.

| Option | Why not, or why |
|---|---|
| Count leftovers only in folders that look like software | It was built, and was a guess. It missed programs, whole folders, `/usr` and `/etc` |
| Let a machine with a tag that the model lacks have anything | A frame that asked for no tag would still use it |
| Make a machine with the need's tags the model for everything | The only GPU machine's old wrapper would pass, though the model has the new one |
| Have the model ask some other machine about each path | It costs every program at home what it costs far away, and the other may lack the mount too |
| **Compare both ways, and ask a second machine where the model cannot speak for the farm** | Built |

The second machine is the first that has the need's tags, or one that has the mount. To know of mounts, each node reports its shared ones to a coordinator, which tells all when the farm's list changes.
A model that lacks none of them compares nothing, as before. One that does looks at each path, and asks only about those in such a mount, since it may be the server. News of a mount takes a heartbeat to spread.

A process on a model without the mount is ended, and not moved. The machine that has the mount may differ from the model in the program, and the two would send it back and forth.
If tagged machines differ in what the model lacks, nothing says which is right. The first one's version is used by every frame, and `vp run` names the others.

## A job's mounts

Only root's jobs can mount in the usual namespace. Comparing lists of mounts would take an automounter's or a login's for the job's, so the three calls are trapped. To copy a mount to another machine is not possible in general, so the job stays.

## The clock

Each program began on its own machine's monotonic clock, so a deadline from a script meant nothing to its frames. A job now carries the wall time at which its first node's clock began, and an agent whose clock differs
gives its zygote a time namespace. So it costs nothing for each program. It is as exact as NTP.

A process's start in `/proc` was counted from a boot time that had been rounded down to the second. So it could lie in the future, and `ps` showed an age of 130 years. It is now counted from the job's clock, and is never later than now.

## Two designs from a review of 9c80b441

**A digest of listed software, in place of comparing every path.** The operator would list the tools' folders, each node would keep one digest of them, and a job would run only where that is its home's. It would delete most of 1,524 lines.
It was not built. Unlisted libraries and data would go unchecked, one odd file would cost a whole machine, and this mechanism had only two open bugs. Nor would a farm with NFS gain speed, since the trap is the cost and not the comparison:

| ms for 2,000 local files, the median of three | Linux | Far | Far, with nothing compared | The same, beside an unused imitation of NFS |
|---|--:|--:|--:|--:|
| `find` | 7 | 66 | 16 | 70 |
| `git status` | 7 | 63 | 16 | 76 |

**No trap for a program whose latest news is older than NFS's cache time.** That is exact, since a client trusts an answer for at most `acregmax` or `acdirmax`. [Kept frames](kept-frames.md#fresh-files-at-the-start) start so.
It was not built for traced programs: it needs the digests above, and a far Blender frame costs only 1.15 times Linux's.
