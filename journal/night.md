# A night's render, compressed

**The problem.** Retries, receipts, eviction and drains each had their cases. Nothing showed that together they bring a night's shots home with nobody watching.

`bench/night.py` runs six shots of five users on the rig: eight machines of four cores, with NFS's caches. Their parents are vsh, bash, make and Python, and there is work to fill the farm for 80 s.
In a random order, two scripts' machines, a coordinator's and one other lose power. Two are reclaimed with a second's notice, one fails every frame for 6 s, and once the whole farm loses power.

A frame is a real program that sleeps, for 6 s at the median. It notes each tenth of a second in a file of its own, outside the shared mount's caches, and its parent notes there when it has seen it succeed.
At a signal it keeps half a picture and exits with 0. The judge reads those files and the pictures. Only the jobs' statuses come from vproc.

## The first ten seeds

Seeds 9101 to 9110 ran five at a time on three cores of a busy host. They had 3,481 frames, 53 evictions and 204 failures on sick machines, and each took 113 to 139 s.

| Target | Result |
|---|---|
| Every frame is delivered, and every job gives 0 | Met on all ten |
| No reported frame is rendered again, and no two runs overlap | Met on all ten |
| Under 1% of the work is wasted, beyond what died with its machine | **Missed on one: 1.04%,** seed 9107. Three others had 0.13 to 0.28%, and six none. The mean is 0.17% |

Another 5.6 to 9.8% died with machines that went without warning, since these frames save nothing unless they are told to.

## What we got wrong

- **Frames of 3 s, with 4 s of notice.** Three nights passed, with one eviction among them: the others had finished or moved by then. Real frames are far longer than any notice.
- **`$(shell sed ...)` in a recipe.** On one seed make reported a frame that had never run. The `sed` had been placed on a machine that lost power, make ignores that status, and the recipe was empty. We then staged that by itself.
  vproc had said that node failure killed processes of the job, which is what it promises. A real Makefile can meet this. The night's now has its rules written out.

## With parking, and `VP_RESUME` in a job's next attempt

The miss came from evicted frames whose script was lost too, and which then began afresh. [That is mended](receipts.md#vp_resume-in-a-later-attempt). Half of the shots are now [parked](parking.md) in place of a signal.

| Seeds, five at a time on four cores | Result |
|---|---|
| 7301 to 7310 | Nine met every target, and wasted 0 to 0.55%. **Seed 7302 did not end:** `vp ps` hung, by [a bug](bugs/streams-700.md) that is now mended |
| 8401 to 8410, after that | All ten met every target, and wasted nothing |

The second ten had 2,997 frames, 36 evictions by signal and 158 failures on sick machines. Sixteen frames, on seven nights, were still parked when their machine was empty. Another 3.8 to 10.8% of the work died with machines that went without warning.

Three nights with 36 drains each, all with a second's notice, wasted nothing either. Frames were seen parked 225 times in them.

## After real programs' writes were redesigned

| Seeds | Build | Result |
|---|---|---|
| 5501 to 5510, five at a time on four cores | 06606815, before that | Nine met every target, and wasted 0 to 0.29%. **Seed 5509 lost 13 frames,** by [a bug](bugs/room-707.md) that is now mended |
| 6601 to 6610, ten at a time | 420b1b9c | All ten met every target. One wasted 0.48%, and the others nothing. They had 3,180 frames, of which 15 were seen parked |
| 7701 to 7710, ten at a time | ae5a9f34 | All ten met every target. One wasted 0.6%, and the others nothing |
| 7711, with ten drains and only `--evict park` | ae5a9f34 | It wasted nothing. Frames were seen parked 23 times |
| 8801 to 8810, ten at a time on a loaded host | ab3e64fc | Nine met every target, and wasted at most 0.16%. **Seed 8809 wasted 1.0%,** and met the rest |

## A sick machine cost a checkpoint

Seed 8809 was run twice more on a loaded host, and once wasted 0.97%. That was one frame of two cores. It was evicted with 126 of its 204 steps saved, and its next attempt landed on the sick machine and failed at once.
After a failure `VP_RESUME` was 0, since the checkpoint may be the cause, so the frame began afresh.

| Option | Why not, or why |
|---|---|
| Resume after every failure | A bad checkpoint would use up every retry, and a failed run may have written rubbish into it |
| Resume if the machine is later found sick | It takes three failures to find that, and the first frame may have started again by then |
| **Resume after one failure that left the `-o` files' stamps as they were** | Built. Such a run has had no effect. A second failure in a row begins afresh, and so does the last retry |

Only an attempt that resumes takes the extra stamps. The case is `sick-machine-costs-no-checkpoint`.

Seeds 4301 to 4306 then wasted nothing, six at a time on four cores of a loaded host. Nor did 4401 to 4406, each with three reclaimed machines, two sick ones, two lost scripts and a blackout.
That alone shows little: before the change, nine of ten such nights wasted nothing too.

## What is still wasted

A frame that has done its last step may be writing its line to the job's log just as the log's machine goes. It waits for the verdict, and the write may fail, since nobody can tell whether it was made. The frame is then rendered again.
We read three of the four wasteful nights, and each had one frame that ended so. A long, wide frame would be over 1% of so short a night.

By reading, so would one that is still parked when its script's machine is lost, since it is lost too.

## What it does not show

No renderer runs. Mishaps come one at a time. A power cut loses what a machine had not flushed, but the file server never fails, so only the model tests the sync.
