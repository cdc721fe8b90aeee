# Queued work waits, and stays with its script

## The problem

A stress test and a studio's week, both at 2262ee74, lost work in plain use.

| Use | What happened | Cause |
|---|---|---|
| 600 detached jobs on a full farm of two nodes | 88 were accepted, and ended with 75 and an empty log | A job's log holds an agent, and a user has 256 a node |
| `need render >log/$f &`, 20,000 times | 3,617 never ran, and `failed` was 0 | A user's shells may have 16,384 files open on a node |
| `need --retry a && need --retry b &`, or a recipe with `>log`, and a machine lost | 15 frames of 18 | The shell around the needs was placed on any machine, and they slept beside it |
| `need --retry` in a detached Python pool | Some were not tried again | Asking how much of stdin had been read failed, since there was no client to ask |

## Agents and descriptors

| Option | Why not, or why |
|---|---|
| Higher limits | 20,000 agents are more than a machine has PIDs for. The hard limit on descriptors was 20,000 where this was built |
| Open a log only when its frame runs | `>` must truncate, and fail, before the wait. It does nothing for `exec 3<list`, or for a script's own file |
| Only wait for an agent | 256 queued jobs would hold them all, and the frames that they wait for could get none |
| Park descriptors in one process for each user | Exact through renames, but bounded by that process's limit, and a stalled `close` there holds up all the user's jobs. Not built |
| **Close idle files, and open them again by their paths** | Built (`files/shelf.h`). A file already outlives its node in that way |

With that, 20,000 detached jobs on two nodes were all accepted, and all rendered. It took 12 minutes on three busy cores, at a time when the ledger and the matcher still looked at every job for each event; those two led the profile.

A shelved file that is renamed is lost, so files are shelved only in a shortage, where the job used to be dropped. The loss is loud: the file's inode, owner and birth are checked.

Waiting took little code, because a link to an agent could always be written to before the agent ran. A link that must wait is simply not connected yet.

Waiting can deadlock, and three rules prevent it. Real programs keep their agent, so they need a *permit*, and leave some agents for files. A job that holds room has its permit at once: the node's cores bound those jobs.
And a running frame's log may have an agent when new files may not. One cycle is left: `need render | tee log` in more jobs than there are permits, if every core goes to frames whose `tee` has none. Both queues are in order of age, so we have not seen it.

`need --retry` also failed if its job had all the processes that it may, when an attempt was to be forked. It now waits.

**Not mended.** A log that a real shell has opened for a queued need is not shelved while that shell runs, since it may still share it. So an agent's hard limit on descriptors bounds those, and `need` fails aloud beyond it.
systemd's default is 524,288, which is more than a job has processes. Such needs also queue ever more slowly, since each compares its descriptors with all the job's streams: 6,500 in 100 s on three busy cores.

## A need that cannot start

A user who was out of processes on the machine where a need was granted had it fail with 75 or 126. Now the need keeps a copy of itself until its program exists, and becomes that again if the machine has no process, memory or agent for it.
To ask first whether a fork would work would cost every frame a round trip, and still race. To wait on that node would hold its room while other machines stood idle.
A trouble that will not pass, such as a broken disk under `--local-tmp`, has the need avoid that machine, and fail aloud if there is no other.
A failure after the fork is still the command's own, since its `ulimit` may be the cause, and would follow it to every machine.

## The shell around a need

No reading of a script can find every need: `./frame.sh &` and make's `sh -c` hide theirs. So the rule is dynamic. When a need is queued, its ancestors on that node go back, one node at a time, to the job's first process (`room/ancestors.h`).
That leaves the moment between a shell's placement and its return, and placement may choose a machine that has just failed. So a subshell whose commands are all needs, builtins or such functions is not placed at all.

Not placing *every* subshell that mentions `need` was rejected: `(prepare; need render) &`, 20,000 times, would run all the preparations on one node at once.

It has two costs. What such a process does after its need starts on the script's node, unless that is a need too. And real wrappers take memory and PIDs there, so a node takes back 2,048 at most; the rest stay exposed to their own machine's loss, which `vp run` reports.
