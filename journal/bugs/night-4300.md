# night-4300: after a power cut or SIGKILL, a chmod or a slow clock costs a frame its checkpoint

**Found by** reading, as what the mend of [night-3405](night-3405.md) and [night-3408](night-3408.md) leaves. Release 0.3.0 resumes it. **Open.**

**Cause.** Nobody has taken stamps, so the file's ctime is compared with the time of the job's end. The same holds for what a renderer saves after its `need` has gone.

**Why it stays.** A chmod leaves a new ctime and an old mtime. So does a preview that was rendered during the run and is then moved or copied into place, which [clients-2201](clients-2201.md) must refuse. No fix was built.

**Test.** `frame-resumes-after-a-power-cut-though-its-script-sets-the-pictures-modes`.
