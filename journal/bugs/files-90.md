# files-90: two machines' folders were taken for one, and one was left behind

`frames-that-share-a-folder-bring-all-and-leave-nothing` left an empty `/tmp/out` on the farm in 5 runs of 60.

**Found by** a test that failed now and then.

**Cause.** A copy with the original's inode number and time of birth is taken to be the original, on a shared mount. But each tmpfs counts from 1, and the time moves in ticks, so frames that
start together on fresh machines made folders that were alike in both. A file would have been taken for brought in the same way.

**Fix.** On a tmpfs the mount's ID is compared too.

**Shown by** that case, which races, and has since passed 70 times of 70. No case forces the coincidence.

**Cost.** One more call for each thing that is surveyed, and eight more bytes for it.
