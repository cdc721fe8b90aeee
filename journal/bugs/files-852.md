# files-852: what only a frame's machine has is not a difference

A frame uses a program or a folder that its machine has and its job's model lacks, such as an old renderer early on the `PATH` of a real shell, with status 0. So it does any such file in `/usr` or `/etc`.
If the model itself lacks a mount, the job's processes there write under the bare mount point.

**Found by** an independent test, as a user.

**Cause.** [Machines are compared](../unlike-machines.md#every-path) in one direction, so that `need -t gpu gpu-render` works from a machine that has neither the program nor its drivers.

**Still open.** A plain file that is left in a folder of software that both have does count. For the rest, the model would have to be a machine that meets the need's tags. The case is `frames-run-no-old-program-that-only-their-machine-has`.
