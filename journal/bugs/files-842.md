# files-842: a script that is sourced or given as an argument is not compared

A frame uses its machine's old copy of a script that it sources or gives to an interpreter, as in `python3 /opt/render.py`, with status 0.

**Found by** an independent test, as a user.

**Cause.** [Machines were compared](../unlike-machines.md) only in the working directory and in what is executed.

**Mended** by [comparing every path](../unlike-machines.md#every-path). Each file that a process reads or tests on its machine's own disk is compared first, and so are links and listed folders. The case is `frames-read-no-old-copy-of-a-script-that-they-are-given`.
