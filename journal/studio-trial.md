# A studio's tasks, tried again

Somebody who wrote none of it did an artist's and a wrangler's tasks from the manual alone. A like trial of 9c80b441 had found that vproc could not replace OpenCue.

The rig had five or six imitated machines, and a file server across their switch. Two artists and an operator used Debian's Blender, on 24 frames. Every picture was compared with Blender's own.
The faults were a crash of the script's node, a crash of a frame's, a cut of 12 s, an eviction, a power cut of the whole farm, and a kill during a redo.
Not tried: real NFS, GPUs, and frames of over a minute.

| Task | 9c80b441 | 4fbc183f | What was seen there |
|---|---|---|---|
| Sim, Blender chunks, movie | Clumsy | Worked | Three lines. A plain `need --log logs/sim.log` gave 2 without that folder, which `--each` makes |
| Test frames first | Clumsy | Worked | `--each 1,12,24,1-24` |
| Why did a frame fail? | Worked | Clumsy | `vp logs J NAME` worked. `vp failures` and `vp frames` forgot the job's earlier attempts, and called evictions and skips failures |
| Catch a silent Blender failure | Clumsy | Worked | A notice names the cause. We first reported that none did, but that Blender had given 1 itself |
| Render some frames again | Clumsy | Worked | `vp resume J --redo` |
| One job after another | Clumsy | Worked | `--after`, through a crash of the first job's script |
| ETA | Impossible | Clumsy | None in a job's second attempt. It was 1 s while every running frame hung |
| Be told at the end | Clumsy | Worked | `vp wait NAME`, or a job with `--after-any` |
| Size threads | Clumsy | Clumsy | With the manual's line, Blender chose 32 threads on two booked cores |
| `vp web` | Worked | Worked | In Chromium. A grid of 240 frames took 0.1 s, and one of 20,000 1.0 s. Its picture, log, Requeue and Skip worked |
| Find stuck frames | Clumsy | Clumsy | `vp frames` named no job. `vp frames J --state running` left out frames that had outlived their script |
| Restart a hung frame | Worked | **Impossible** after a loss of the script's node | `vp requeue`: "it is left from an earlier attempt" |
| Retry a dead frame in a running job | Impossible | Worked | `--hold` and `vp requeue` |
| Eat a frame | Impossible | Worked, but for such a leftover | The skip outlasted the power cut |
| Kill, stop or resume as operator | Impossible | Worked | `vp status` then had up to 13 lines of notices |
| Hold a job | Clumsy | Worked | The artist could not lift it |
| Rush a job | Worked | Worked | |
| Why is it not running? | Clumsy | Worked | "room that job 4551123 holds, at priority 50" |
| Close a machine | Worked | Worked | |

**`vp status` agreed with the pictures** at every look after a fault or a resume. A picture that is removed by hand stays `done` until a resume renders it.
For 20,000 frames it took 0.46 to 0.53 s while most were queued, and 0.33 s when most were done, on four crowded cores.

## After the mends

The same scripts ran again on 76a2b23f, with the same faults. No task was impossible, and `vp status` again agreed with the pictures.

| Task | Result |
|---|---|
| Restart or eat a frame that has outlived its script | Worked |
| Find stuck frames | Worked. `vp frames` names the job, and by name lists all its attempts |
| ETA | Worked, in later attempts too, and it grows while frames hang |
| Size threads | The manual's line now has `-t`. The count must still be written twice |
| Submit from Blender | Worked, with the add-on. Its pictures were Blender's own |
| Why did a frame fail? | **Still clumsy.** Earlier attempts are listed, but three of eight rows were an eviction, a requeue and a skip. After a power cut `vp failures NAME` always gives 1. `vp jobs` has a row for each attempt |

For 20,000 frames `vp status` took 0.15 s when most were done, and 0.45 to 0.63 s while some 400 began each second on the same four cores.
[That](shot-status.md#while-it-is-busy-and-after-a-later-attempts-kill) and [the list of failures](shot-status.md#what-has-failed) were mended afterwards, and not tried again in this way.

## What the first trial proposed, and was not built

None of these was measured.

| Proposal | What there is instead |
|---|---|
| `vp drain --all --park`, so that frames outlast an upgrade | [Kept frames](kept-frames.md#not-built). A parked image has the PIDs and streams of an attempt that is lost |
| A program `each`, like `xargs` | [`need --each`](one-line-shots.md) |
| To export `OMP_NUM_THREADS`, and `need -c 8+` for "at least 8" | `VP_CORES`. The count must be passed to the renderer |
| `need --stall S`, and a listing of frames whose logs are quiet | `--timeout`, and `vp frames`, which lists the oldest first |
| `vp run --notify COMMAND`, and `need --after` for single frames | A job with `--after-any`, or a Makefile |
| To delete `vp failures` | It stays, and [no longer counts evictions](shot-status.md#what-has-failed) |
| A read-only `vp web` for the whole studio | Nothing |
| A certificate for each machine, which can be revoked alone | Nothing. A desk or a rented machine holds the farm's key, and the manual says so |

## Other trials of the same builds

| Trial | Result |
|---|---|
| Six kept frames with five licences, through 48 random faults: lost scripts, cuts, stops of the whole farm, kills and resumes, and a changed scene | No picture was wrong, no two runs overlapped, and no licence was left held |
| Kept frames on joiners that were cut off and forgotten, and whose number went to another | Every picture was right. The restarted daemon kept two zombies, which was mended |
| Five bash scripts of statuses, inherited state, files, pipes and signals, on four machines, with and without `--retry` | The same output as on plain Linux |
| Ctrl-C of six kinds of shot, also after Ctrl-Z or a crash | Every surviving frame had one signal, and nothing was left |
| Ctrl-C of 3,000 workers on 270 nodes, 36 times, some beside a pause or a crash | Every surviving worker's trap ran once. One with no fault took 3.9 s, in a crowded minute, and we did not find why |
