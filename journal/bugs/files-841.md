# files-841: a missing mount is noticed only through the working directory

A machine that lacks a mount is not passed over if a frame uses it only by full paths, so the frame can write under the bare mount point, with status 0.

**Found by** an independent test, as a user.

**Cause.** [Machines are compared](../unlike-machines.md) only in the working directory and in what is executed. An untried way out: a machine differs if it lacks one of the model's shared mounts.

**Still open.** The case is `frames-write-nothing-under-a-missing-mount`.
