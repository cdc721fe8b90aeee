# night-4300: after a power cut or SIGKILL, a chmod or a slow clock costs a frame its checkpoint

**Found by** reading, as what the mend of [night-3405](night-3405.md) and [night-3408](night-3408.md) leaves. Release 0.3.0 resumes it.

**Cause.** Nobody has taken stamps, so the file's ctime is compared with the time of the job's end. The same holds for what a renderer saves after its `need` has gone.

**Why stamps could not mend it.** A chmod leaves a new ctime and an old mtime. So does a preview that was rendered during the run and is then moved or copied into place, which [clients-2201](clients-2201.md) must refuse.

**Fix.** The frame keeps its work in [a folder of its own](../frames.md#checkpoints), so nobody asks who wrote its outputs. The case's renderer now uses that.

**Test.** `frame-resumes-after-a-power-cut-though-its-script-sets-the-pictures-modes`.
