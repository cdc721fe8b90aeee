# night-3405: a chmod costs a killed job's checkpoints

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it.

A script that begins with `chmod -R` of its outputs resumed no checkpoint after `vp resume`.

**Cause.** A `need --retry` that was told to end took no stamps, so the file's ctime was compared with the job's end. A change of mode is passed over everywhere else.

**Fix.** In a detached job it takes them before it exits. A renderer may outlast its wrapper and save later, so the next attempt accepts either those stamps or the time of the job's end.

**Cost.** One walk of each running frame's outputs as the job is killed. The `need` gives that up after 1 s.

**Rejected.** By the time of writing alone, an old picture that is put back with `mv` or `cp -p` would pass for the checkpoint.

**Not mended.** After SIGKILL or a power cut nobody takes stamps: [night-4300](night-4300.md).

**Tests.** `killed-frame-resumes-though-its-script-sets-the-pictures-modes`. These two guard what it must keep: `killed-frame-does-not-resume-an-old-picture-that-was-put-back` and `killed-frame-resumes-what-its-renderer-saved-after-its-wrapper-ended`.
