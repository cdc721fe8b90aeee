# night-5103: a frame loses its checkpoint if its machine loses the mount

Found by an independent test of the mend of [night-3404](night-3404.md). **Open.**

A frame has a checkpoint and no picture yet, and both are named by `-o`. Its machine loses their mount, and it times out. Its next attempt, on a sound machine, begins afresh. Release 0.3.0 resumes it, as did the code before that mend.

**Cause.** If any output is missing, `look_at_remains` in `shell/deed.cc` asks the attempt's node, and takes its answer in place of the right one. That node sees only the bare mount point.

**Fix.** The other machine's look counts only if it finds some output.

**Test.** `frame-resumes-elsewhere-after-its-machine-loses-the-mount`.
