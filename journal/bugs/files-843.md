# files-843: a machine that lacks a wrapped program is not passed over

A frame that starts its renderer through bash or `timeout` fails with "not found" on a machine that lacks it, and does not go to another.

**Found by** an independent test, as a user.

**Cause.** A real program searches the `PATH` itself, and only what it then executes is [compared](../unlike-machines.md).

**Still open.** The case is `machine-without-a-wrapped-renderer-is-passed-over`.
