# files-852: what only a frame's machine has is not a difference

A frame used a program or a folder that its machine had and its job's model lacked, such as an old renderer early on the `PATH` of a real shell, with status 0. So it did any such file in `/usr` or `/etc`.
If the model itself lacked a mount, the job's processes there wrote under the bare mount point.

**Found by** an independent test, as a user.

**Cause.** Machines were compared in one direction, so that `need -t gpu gpu-render` would work from a machine that has neither the program nor its drivers.

**Mended** for programs, files and folders, and **refused aloud** for the model's mount, by [one rule](../unlike-machines.md#what-the-model-lacks).
Tests: `frames-run-no-old-program-that-only-their-machine-has`, `what-the-model-lacks-is-used-only-for-a-tag` and `job-writes-nothing-under-a-mount-that-its-own-machine-lacks`.
Two unit tests asserted that what the model lacks is no difference, and now assert that it is one.

The first fix lost frames whose `execvp` tried the extra program: the call was committed, and then failed on the model. It now gives `ENOENT`, so that the search goes on.
A program that is running when its model loses the mount is ended too: `running-programs-heed-mounts-that-come-and-go`.
