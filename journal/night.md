# A night's render, compressed

**The problem.** Retries, receipts, eviction and drains each had their cases. Nothing showed that together they bring a night's shots home with nobody watching.

`bench/night.py` runs six shots of five users on the rig: eight machines of four cores, with NFS's caches. Their parents are vsh, bash, make and Python, and there is work to fill the farm for 80 s.
In a random order, two scripts' machines, a coordinator's and one other lose power. Two are reclaimed with a second's notice, one fails every frame for 6 s, and once the whole farm loses power.

A frame is a real program that sleeps, for 6 s at the median. It notes each tenth of a second in a file of its own, outside the shared mount's caches, and its parent notes there when it has seen it succeed.
At a signal it keeps half a picture and exits with 0. The judge reads those files and the pictures. Only the jobs' statuses come from vproc.

## Ten new seeds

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

## What is still wasted

`VP_RESUME` belongs to one `need`. If the script is lost before an evicted frame has finished, the job's next attempt starts that frame afresh. That caused the miss, and all the other waste but one frame's.
That frame had done its last step just as another machine went, and ended with no word, probably because its line for the job's log could not be written.
To carry it over, the inputs' first stamps would have to be kept beside the receipts, with the word that no attempt has failed since. That has not been built.

## What it does not show

No renderer runs, and nothing is parked. Mishaps come one at a time. A power cut loses what a machine had not flushed, but the file server never fails, so only the model tests the sync.
