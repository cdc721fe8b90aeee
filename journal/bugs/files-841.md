# files-841: a missing mount is noticed only through the working directory

A machine that lacks a mount is not passed over if a frame uses it only by full paths, so the frame can write under the bare mount point, with status 0.

**Found by** an independent test, as a user.

**Cause.** [Machines were compared](../unlike-machines.md) only in the working directory and in what is executed.

**Mended** by [comparing every path](../unlike-machines.md#every-path). A path that the model has on a file server must be on one here too, and a folder that is filled there must not be bare here. If the model itself lacks the mount, that is not noticed. The case is `frames-write-nothing-under-a-missing-mount`.
