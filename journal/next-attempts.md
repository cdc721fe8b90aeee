# A job's next attempt: running frames finish first, and `vp resume`

**The problem.** The loss of a script's machine killed all 24 running frames of a shot, 20 of them on healthy machines. Those under `need --retry` died with that process, and the coordinator killed the rest.

## What becomes of running frames

| Option | Verdict |
|---|---|
| Kill them, and begin the next attempt at once | Built, and measured below. [The patch](paths/kill-running-frames.patch) |
| **Let them finish, and then begin** | Chosen |
| Begin at once, beside them | Not built. `models/receipts.py` finds a wrong frame: the new attempt's `rm -rf out` runs beside a frame that opens its output again, and half a picture gets a receipt |
| A replicated shell | Not built. It would bring back a process that was reported dead, and do nothing for bash, make or Python |

Both ran `bench/night.py --mishaps script --frame 8 --seconds 40 --need '--retry 8'` side by side, on seeds 11 to 15: eight machines of four cores, and one loss of the largest shot's script, 4 to 12 s in.
Both had receipts. The frames sleep, and the host was busy with builds. *Wasted* leaves out the frames of the lost machine, about 1% of the work for both.

| Shots on the farm | | Work wasted, by seed | Seconds to the last job's end, by seed | Mean |
|---|---|---|---|---|
| 1 | Kill | 14.7, 10.2, 11.9, 14.2, 11.0% | 68.3, 62.7, 53.3, 56.4, 55.3 | 59.2 |
| 1 | Finish | 0 in all | 80.1, 63.8, 55.0, 53.1, 59.2 | 62.2 |
| 6 | Kill | 1.7, 0, 3.9, 3.0, 1.6% | 64.2, 57.6, 64.8, 53.2, 54.8 | 58.9 |
| 6 | Finish | 0 in all | 63.1, 60.9, 60.7, 53.7, 55.6 | 58.8 |

So the trade is real. A shot that has the farm to itself ends 5% later on average, and 17% at worst, since machines idle while its longest frame finishes. An earlier simulation of a 13-hour shot said the same: 2.0 hours lost, against 1.6.
With other work waiting, those machines are used, and no time is lost. Killing always throws work away, which is paid for in licences and power, and it also kills frames with no `-o` that a script would have found finished.

The first coordinator sends the job a SIGKILL that passes over the processes of running needs. It repeats that each second until the job has ended, since a helper that a frame leaves behind stops being part of its need.
So no node keeps any state, and a new coordinator just begins again.

An attempt of `need --retry` dies with that process, since a script that has been told of the need's end may start the command again. Now, if the parent may have been lost with a node, the attempt's node first probes the
job's first process. The attempt is killed only if that lives.

## One successor

`vp resume` adds one to a counter on the ended job's record, and an odd counter means that a successor is owed. From there it is the path of a lost script: only the first coordinator of a term gives a job a successor.
A kill or a refusal makes the counter even again. Asking twice writes the same number, so no request needs an ID.

A user knows only the first ID, so `vp resume` follows the attempts that the cluster made by itself. It does not follow one that a resume made: otherwise a repeated request would resume the successor too, if that had ended meanwhile.

The cost is that a detached `--retry` job's plan, with its environment, now stays in etcd until its record expires. It counts against the 16 MiB of finished records that a user may have.

## A job in the foreground

Its plan is now on its record too. The client that had the job last asks for the next attempt, and sends only its streams. Its node fetches the plan, so a client never sees the environment, and root's `vp attach` runs the job as its own user.
The record says which client first gave the job input, since no later one can give that again.
