# files-843: a machine that lacks a wrapped program is not passed over

A frame that starts its renderer through bash or `timeout` fails with "not found" on a machine that lacks it, and does not go to another.

**Found by** an independent test, as a user.

**Cause.** A real program searches the `PATH` itself, and only what it then executed was [compared](../unlike-machines.md).

**Mended** by [comparing every path](../unlike-machines.md#every-path). A look for a file, or an execution of one, that would find nothing is compared first. The case is `machine-without-a-wrapped-renderer-is-passed-over`.
