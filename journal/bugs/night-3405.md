# night-3405: a chmod costs a killed job's checkpoints

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it. **Open.**

A script that begins with `chmod -R` of its outputs resumes no checkpoint after `vp resume`.

**Cause.** The file's ctime (`files/receipts.cc:150`) is compared with the job's end. A change of mode is passed over everywhere else.

**Why that mend stays.** By the time of writing alone, an old picture that is put back with `mv` or `cp -p` would pass for the checkpoint.

**Test.** `killed-frame-resumes-though-its-script-sets-the-pictures-modes`.
